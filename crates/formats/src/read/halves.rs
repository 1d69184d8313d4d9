//! float16, which is read as float32. NetCDF-4 has no such type, but h5netcdf writes it.

use half::f16;
use hdf5_reader::{ByteOrder, Dataset, Datatype, H5Type, error::Error};

/// Where a float's datatype message gives the bits of its exponent.
const EXPONENT_BITS: usize = 13;

/// A float16 cell or attribute of HDF5.
#[derive(Clone)]
pub struct Half(pub f32);

impl H5Type for Half {
    fn hdf5_type() -> Datatype {
        Datatype::FloatingPoint { size: 2, byte_order: ByteOrder::LittleEndian }
    }

    fn from_bytes(bytes: &[u8], dtype: &Datatype) -> Result<Self, Error> {
        let (Datatype::FloatingPoint { byte_order, .. }, Some(&bytes)) =
            (dtype, bytes.first_chunk())
        else {
            return Err(Error::InvalidData("a float16 is cut short".into()));
        };
        Ok(Self(f32::from(match byte_order {
            ByteOrder::LittleEndian => f16::from_le_bytes(bytes),
            ByteOrder::BigEndian => f16::from_be_bytes(bytes),
        })))
    }

    fn element_size(_: &Datatype) -> usize {
        size_of::<f16>()
    }
}

/// Whether a type is a float of 16 bits.
pub fn is_half(dtype: &Datatype) -> bool {
    matches!(dtype, Datatype::FloatingPoint { size: 2, .. })
}

/// Whether such floats are float16, and not bfloat16.
pub fn is_standard(cells: &Dataset) -> bool {
    cells.raw_datatype().is_ok_and(|message| message.get(EXPONENT_BITS) == Some(&5))
}

/// Little-endian float16 cells as float32.
pub fn widen(cells: &[u8]) -> Vec<f32> {
    cells.as_chunks().0.iter().map(|&cell| f16::from_le_bytes(cell).into()).collect()
}
