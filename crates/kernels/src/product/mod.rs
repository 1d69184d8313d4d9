//! Matrix products, whose additions have one order at every width.
//!
//! Vectors lie across a result's columns, so each sum stays in one lane. Every term is one fused
//! multiply-add, which IEEE 754 defines exactly. A CPU without that instruction calls `libm` for it.

mod runs;

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{DType, Product, Region, Role};

use self::runs::Factor;
use crate::{Aligned, float::Float};

/// The rows of results that are kept in registers.
const ROWS: usize = 6;
/// The most columns that are, at any width.
const MOST_COLUMNS: usize = 64;

/// The box and the cells of a tile.
type Tile<'a> = (&'a Region, &'a [u8]);

/// Room for a matrix of results, with the place of each row, and that of each column from there.
type Results<'a, O> = (&'a mut [O], &'a [usize], &'a [usize]);

/// Multiplies any number of pairs of tiles.
pub struct ProductKernel {
    product: Product,
    input: DType,
    /// One run of each matrix, in the order in which the innermost loop reads it.
    packed: [Aligned<64>; 2],
    /// The totals of the runs so far, in panels like those of the second matrix.
    totals: Vec<f64>,
}

/// One matrix in a tile: where each of its rows or columns starts, and where each term is from there.
struct Matrix<'a, F> {
    cells: &'a [F],
    lines: &'a [usize],
    terms: &'a [usize],
}

impl ProductKernel {
    /// For inputs of this type.
    pub fn new(product: &Product, input: DType) -> Self {
        Self { product: product.clone(), input, packed: Default::default(), totals: Vec::new() }
    }

    /// About the most working memory that it takes for tiles of results with this shape.
    pub fn memory_bytes(&self, tile: &Region) -> u64 {
        let [rows, columns] = [Role::Rows, Role::Columns]
            .map(|it| self.product.cells(it, tile) + MOST_COLUMNS as u64);
        let run = self.product.windows.iter().product::<u64>().min(Product::RUN as u64);
        (rows * columns + (rows + columns) * (run + 2)) * size_of::<f64>() as u64
    }

    /// Fills a box of results, which has one block. They are floats of the type `dtype`.
    pub fn run(&mut self, inputs: [Tile; 2], dtype: DType, (region, cells): (&Region, &mut [u8])) {
        assert_eq!(self.product.cells(Role::Summed, region), 1, "a tile has one block");
        match (self.input, dtype) {
            (DType::Float32, DType::Float32) => self.batch::<f32, f32>(inputs, region, cells),
            (DType::Float32, _) => self.batch::<f32, f64>(inputs, region, cells),
            _ => self.batch::<f64, f64>(inputs, region, cells),
        }
    }

    fn batch<F: Factor, O: Float>(
        &mut self,
        mut inputs: [Tile; 2],
        region: &Region,
        to: &mut [u8],
    ) {
        let mut roles = [Role::Rows, Role::Columns];
        // A product of two cells is the same either way round, so vectors can take the longer side.
        let [rows, columns] = roles.map(|role| self.product.cells(role, region));
        if columns < rows.min(MOST_COLUMNS as u64) {
            inputs.reverse();
            roles.reverse();
        }
        let places = |role, region| places(&self.product, role, region);
        let own = [0, 1]
            .map(|nth| [Role::Batch, roles[nth], Role::Summed].map(|it| places(it, inputs[nth].0)));
        let [starts, rows, columns] =
            [Role::Batch, roles[0], roles[1]].map(|it| places(it, region));
        for (matrix, start) in starts.into_iter().enumerate() {
            let pair = [0, 1].map(|nth| {
                let [starts, lines, terms] = &own[nth];
                Matrix { cells: &cast_slice::<_, F>(inputs[nth].1)[starts[matrix]..], lines, terms }
            });
            let results = (&mut cast_slice_mut::<_, O>(to)[start..], &rows[..], &columns[..]);
            F::multiply(self, &pair, results);
        }
    }

    /// `sums` adds up one run of terms for a few rows and columns.
    #[inline(always)]
    fn multiply<F: Float, O: Float, const COLUMNS: usize>(
        &mut self,
        [a, b]: &[Matrix<F>; 2],
        (results, rows, columns): Results<O>,
        sums: impl Fn(&[[F; ROWS]], &[[F; COLUMNS]]) -> [[F; COLUMNS]; ROWS],
    ) {
        let height = rows.len().next_multiple_of(ROWS);
        self.totals.clear();
        self.totals.resize(height * columns.len().next_multiple_of(COLUMNS), 0.0);
        let totals = self.totals.as_chunks_mut::<COLUMNS>().0;
        for (a_terms, b_terms) in a.terms.chunks(Product::RUN).zip(b.terms.chunks(Product::RUN)) {
            let [a_room, b_room] = &mut self.packed;
            let a_panels = pack::<F, ROWS>(&Matrix { terms: a_terms, ..*a }, a_room);
            for (lines, totals) in b.lines.chunks(COLUMNS).zip(totals.chunks_mut(height)) {
                let b_panel = pack::<F, COLUMNS>(&Matrix { lines, terms: b_terms, ..*b }, b_room);
                for (a_panel, totals) in a_panels.chunks(a_terms.len()).zip(totals.chunks_mut(ROWS))
                {
                    let sums = sums(a_panel, b_panel);
                    for (total, &sum) in
                        totals.as_flattened_mut().iter_mut().zip(sums.as_flattened())
                    {
                        *total += sum.into();
                    }
                }
            }
        }
        for (columns, totals) in columns.chunks(COLUMNS).zip(totals.chunks(height)) {
            let is_dense = is_dense(columns);
            for (&row, totals) in rows.iter().zip(totals) {
                let rounded = totals.iter().map(|&total| O::round(total).canonical());
                if is_dense {
                    let cells = &mut results[row + columns[0]..][..columns.len()];
                    cells.iter_mut().zip(rounded).for_each(|(cell, it)| *cell = it);
                } else {
                    columns.iter().zip(rounded).for_each(|(column, it)| results[row + column] = it);
                }
            }
        }
    }
}

/// Where the cells along the axes with some role are in a box, in C order.
fn places(product: &Product, role: Role, region: &Region) -> Vec<usize> {
    product.axes(role).fold(vec![0], |outer, axis| {
        let (len, stride) = (region.len(axis), region.cells_over(axis + 1..region.rank()));
        let within = |start: usize| (0..len).map(move |x| start + (x * stride) as usize);
        outer.into_iter().flat_map(within).collect()
    })
}

/// Whether some places, which rise, follow each other.
#[inline(always)]
fn is_dense(places: &[usize]) -> bool {
    places[places.len() - 1] - places[0] == places.len() - 1
}

/// For each `N` lines, their cells term by term. The last panel is filled up with zeros.
#[inline(always)]
fn pack<'a, F: Float, const N: usize>(
    matrix: &Matrix<F>,
    room: &'a mut Aligned<64>,
) -> &'a [[F; N]] {
    let &Matrix { cells, lines, terms } = matrix;
    let room = room.reset(lines.len().next_multiple_of(N) * terms.len() * size_of::<F>());
    let panels = cast_slice_mut::<_, F>(room).as_chunks_mut::<N>().0;
    for (lines, panel) in lines.chunks(N).zip(panels.chunks_mut(terms.len())) {
        if lines.len() == N && is_dense(lines) {
            for (row, term) in panel.iter_mut().zip(terms) {
                row.copy_from_slice(&cells[lines[0] + term..][..N]);
            }
            continue;
        }
        if lines.len() < N {
            panel.fill([F::zeroed(); N]);
        }
        for (nth, &line) in (0..N).zip(lines) {
            if is_dense(terms) {
                let along = &cells[line + terms[0]..][..terms.len()];
                panel.iter_mut().zip(along).for_each(|(row, &cell)| row[nth] = cell);
            } else {
                panel.iter_mut().zip(terms).for_each(|(row, term)| row[nth] = cells[line + term]);
            }
        }
    }
    panels
}
