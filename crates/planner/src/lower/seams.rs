//! A step's description of its grid's edges, checked against the array and given to its stencils.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{
    Action, Border, CellPoint, DType, Direction, Edge, FaceLinks, Function, Gather, Index, Joined,
    Names, Reach, Region, Result, Seam, Seams, Stagger, Staggered, Stencil, StencilKind, Table,
    Topology, ensure, error,
};

use super::{Lowering, broadcast::Argument, relabel};
use crate::value::Value;

type ByFace = Vec<[[Option<Seam>; 2]; 2]>;

/// What a description means for one stencil on one array.
#[derive(Default)]
struct Fitted {
    /// The axes that simply wrap round, each with any period of its coordinate.
    wrapping: BTreeMap<usize, Option<f64>>,
    /// The axes of `y` and `x`, if the stencil can cross any other kind of seam.
    plane: Vec<usize>,
    faces: Option<usize>,
    seams: ByFace,
}

impl Lowering<'_> {
    /// Adds a stencil, which goes on across any seams.
    pub(super) fn across(
        &mut self,
        mut value: Value,
        mut kind: StencilKind,
        reaches: &[Reach],
        given: Option<&Seams>,
    ) -> Result<Value> {
        let Some(given) = given else { return self.stencil(value, kind, reaches) };
        let Fitted { wrapping, mut plane, faces, mut seams } = fit(&value, given, reaches)?;
        let mut reaches = reaches.to_vec();
        for (place, reach) in reaches.iter_mut().enumerate() {
            let dim = &value.schema.dims[reach.axis];
            ensure!(
                !reach.periodic,
                Invalid,
                "{dim:?} is said to be periodic beside the seams; say it in the seams alone"
            );
            reach.periodic = wrapping.contains_key(&reach.axis);
            if let Some(edge) = kind.edges_mut().get_mut(place).filter(|_| reach.periodic) {
                *edge = Edge::Periodic;
            }
        }
        if let StencilKind::Gradient { coordinate, .. } = &mut kind {
            let axis = reaches[0].axis;
            if std::mem::take(&mut reaches[0].periodic) {
                (plane, seams) = (vec![axis], vec![[round(0), [None; 2]]]);
            }
            if !plane.is_empty() {
                let period = wrapping.get(&axis).copied().flatten();
                *coordinate = continued(coordinate, period, &value.schema.dims[axis])?;
            }
        }
        let stencil = Stencil { kind, reaches };
        if plane.is_empty() {
            return self.add_stencil(value, stencil);
        }
        let region = value.schema.region.clone();
        let joined = Joined {
            stencil,
            plane: plane.iter().map(|&axis| (axis, region.0[axis].clone())).collect(),
            faces: faces.map(|axis| (axis, region.0[axis].start)),
            seams,
        };
        check_reach(&joined, &value)?;
        if !value.schema.dtype.is_float() {
            let is_shift = matches!(joined.stencil.kind, StencilKind::Shift { .. });
            ensure!(
                !is_shift || given.component.is_none(),
                Invalid,
                "a vector's component must be floats to cross a seam; convert it with astype"
            );
            if !is_shift {
                let floats = value.frame(&mut self.graph).cast(value.operator, DType::Float64)?;
                value = value.with(&self.graph, floats);
            }
        }
        if let (Topology::Faces { y, x, .. }, true) = (&given.grid, rotates(&joined)) {
            if given.component.is_some() {
                return self.shift_vector(value, given, joined);
            }
            ensure!(
                stagger(&value, y)? == stagger(&value, x)?,
                Invalid,
                "a rotated face has no points where this array lies. If it is a vector's component, \
                 say so, and give the other"
            );
        }
        self.add_joined(value, joined)
    }

    fn add_joined(&mut self, value: Value, joined: Joined) -> Result<Value> {
        let reaches = joined.stencil.reaches.clone();
        self.add_stencil(value, Stencil { kind: StencilKind::Joined(Arc::new(joined)), reaches })
    }

    /// Shifts both components, and takes the other's cells wherever they come through a rotated seam.
    fn shift_vector(&mut self, value: Value, given: &Seams, joined: Joined) -> Result<Value> {
        let (StencilKind::Shift { .. }, &[reach], Some((faces, _)), Topology::Faces { y, x, .. }) =
            (&joined.stencil.kind, &joined.stencil.reaches[..], joined.faces, &given.grid)
        else {
            return Err(error!(
                Invalid,
                "only shift and diff take a vector's component across rotated faces; write the \
                 stencil as a sum of shifts"
            ));
        };
        let other = given.other.as_ref().map(|it| self.argument(it)).transpose()?;
        let Some(Argument::Array(mut other)) = other else {
            return Err(error!(
                Invalid,
                "beyond a rotated seam this component is the vector's other one; give that as `other`"
            ));
        };
        let (mut names, dtype) = (BTreeMap::new(), value.schema.dtype);
        for (&(axis, _), known) in joined.plane.iter().zip([y, x]) {
            let own = whole_axis(&other, given, &names_of(known))?;
            names.insert(other.schema.dims[own].clone(), value.schema.dims[axis].clone());
        }
        ensure!(
            [stagger(&value, y)?, stagger(&value, x)?]
                == [stagger(&other, x)?, stagger(&other, y)?],
            Invalid,
            "the other component must lie along x as this one does along y, and the other way round"
        );
        // The components lie at different points, so their labels in the plane differ.
        names.keys().for_each(|dim| other.labels.drop_along(dim));
        let other = relabel::rename(*other, &names)?;
        let is_alike = other.schema.dtype == dtype
            && other.dims().len() == value.dims().len()
            && other.dims().iter().all(|dim| value.schema.axis(dim).is_ok());
        ensure!(is_alike, Invalid, "a vector's components need the same dimensions and type");
        let other = self.onto(&value, &other)?;

        let dim = joined.dim_of(reach.axis).expect("the shift crosses a seam");
        let (region, is_end) = (&value.schema.region, reach.after > 0);
        let (len, depth) = (region.len(reach.axis), reach.before + reach.after);
        let is_other = |(face, x): (usize, u64)| {
            let seam = joined.seam(face, Border { dim, is_end });
            let is_beyond = if is_end { x + depth >= len } else { x < depth };
            u8::from(is_beyond && seam.is_some_and(|it| it.border.dim != dim))
        };
        let cells = (0..joined.seams.len()).flat_map(|face| (0..len).map(move |x| (face, x)));
        let axes = [faces, reach.axis];
        let table = Table::Constant(
            Region::from_iter(axes.map(|axis| region.0[axis].clone())),
            cells.map(is_other).collect(),
        );
        let indices = axes.map(|axis| Index::Along { axis, offset: 0 }).into();
        let flags = Action::Gather(Gather { table, indices });
        let other = self.add_joined(value.clone().with(&self.graph, other), joined.clone())?;
        let own = self.add_joined(value, joined)?;
        let mut frame = own.frame(&mut self.graph);
        let flags = frame.add(flags, &[], DType::Bool)?;
        let operator = frame.map(Function::Where, &[flags, other.operator, own.operator])?;
        self.graph.endings.insert(operator);
        Ok(own.with(&self.graph, operator))
    }
}

/// What an axis's ends lead to.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum SeamKind {
    /// Each other.
    Round,
    /// A fold or other faces, or on some sides nothing.
    Turned,
}

/// What a description says of an axis, if anything. It is also checked against the array.
pub(super) fn seam_kind(value: &Value, given: &Seams, axis: usize) -> Result<Option<SeamKind>> {
    let reach = Reach { axis, before: 0, after: 0, periodic: false };
    let Fitted { wrapping, plane, .. } = fit(value, given, &[reach])?;
    Ok(match &given.grid {
        _ if wrapping.contains_key(&axis) => Some(SeamKind::Round),
        Topology::Tripolar { y, .. } if y.contains(&value.schema.dims[axis]) => {
            Some(SeamKind::Turned)
        }
        _ => plane.contains(&axis).then_some(SeamKind::Turned),
    })
}

fn fit(value: &Value, given: &Seams, reaches: &[Reach]) -> Result<Fitted> {
    let reach =
        |names: &Names| reaches.iter().find(|it| names.contains(&value.schema.dims[it.axis]));
    let whole = |names| whole_axis(value, given, names);
    let mut fitted = Fitted::default();
    match &given.grid {
        Topology::Periodic(dims) => {
            for it in dims {
                axis_named(value, &it.dim)?;
                if reach(&it.dim).is_some() {
                    fitted.wrapping.insert(whole(&it.dim)?, it.period);
                }
            }
        }
        Topology::Tripolar { y, x, pivot } => {
            let rows = axis_named(value, y)?;
            ensure!(rows != axis_named(value, x)?, Invalid, "y and x are two dimensions");
            let is_folded = reach(y).is_some_and(|it| it.after > 0);
            if is_folded || reach(x).is_some() {
                fitted.wrapping.insert(whole(x)?, None);
            }
            if is_folded {
                let [_, is_top_kept] = value.kept_ends(rows);
                check_length(value, given, rows, is_top_kept)?;
                fitted.plane = vec![rows, whole(x)?];
                let fold = fold(given, *pivot, value.schema.region.len(fitted.plane[1]))?;
                fitted.seams = vec![[[None, Some(fold)], round(1)]];
            }
        }
        Topology::Faces { dim, y, x, links } => {
            let (places, y, x) =
                ([stagger(value, y)?, stagger(value, x)?], &names_of(y), &names_of(x));
            let plane = vec![axis_named(value, y)?, axis_named(value, x)?];
            let faces = value.schema.axis(dim)?;
            let is_apart = plane[0] != plane[1] && !plane.contains(&faces);
            ensure!(is_apart, Invalid, "the faces, y and x are three dimensions");
            ensure!(
                reaches.iter().all(|it| it.axis != faces),
                Invalid,
                "a window cannot run along the faces, {dim:?}"
            );
            if reach(y).or(reach(x)).is_some() {
                let (count, described) = (value.schema.region.len(faces), links.len() as u64);
                ensure!(
                    count == described,
                    Invalid,
                    "the seams describe {described} faces, and {dim:?} has {count}"
                );
                let lens = [whole(y)?, whole(x)?].map(|axis| value.schema.region.len(axis));
                fitted.seams = between_faces(links, lens, places, given.component)?;
                (fitted.plane, fitted.faces) = (plane, Some(faces));
            }
        }
    }
    Ok(fitted)
}

fn names_of(dim: &Staggered) -> Names {
    dim.values().cloned().collect()
}

/// Where on its cells an array lies along a dimension of faces, which its name for that shows.
fn stagger(value: &Value, dim: &Staggered) -> Result<Stagger> {
    let name = &value.schema.dims[axis_named(value, &names_of(dim))?];
    match Vec::from_iter(dim.iter().filter(|(_, own)| *own == name))[..] {
        [(&place, _)] => Ok(place),
        _ => Err(error!(Invalid, "{name:?} is given for two places on a cell")),
    }
}

/// The one axis that has any of some names.
fn axis_named(value: &Value, names: &Names) -> Result<usize> {
    match Vec::from_iter(value.dims().into_iter().filter(|dim| names.contains(dim)))[..] {
        [ref dim] => value.schema.axis(dim),
        _ => Err(error!(
            Invalid,
            "the seams need exactly one of the dimensions {names:?}, and the array has {}",
            value.dims().join(", ")
        )),
    }
}

/// The same, if both its ends are where the description has them.
fn whole_axis(value: &Value, given: &Seams, names: &Names) -> Result<usize> {
    let axis = axis_named(value, names)?;
    check_length(value, given, axis, value.check_whole(axis).is_ok()).map(|()| axis)
}

fn check_length(value: &Value, given: &Seams, axis: usize, is_uncut: bool) -> Result<()> {
    let (dim, len) = (&value.schema.dims[axis], value.schema.region.len(axis));
    match given.sizes.get(dim) {
        Some(&size) => {
            ensure!(size == len, Invalid, "the seams give {dim:?} {size} cells, and it has {len}");
        }
        None => {
            ensure!(
                is_uncut,
                Invalid,
                "a selection has cut {dim:?}. If its seams are at the selection's edges, as when repeated \
             cells are cut off, give the seams sizes={{{dim:?}: {len}}}. Otherwise take this step first"
            );
        }
    }
    Ok(())
}

/// The seams of an axis of the plane that wraps round.
fn round(dim: usize) -> [Option<Seam>; 2] {
    [true, false].map(|is_end| {
        Some(Seam { face: 0, border: Border { dim, is_end }, gap: 0, mirror: None, negates: false })
    })
}

/// A half turn about the pivot. Points east or north of the centre are half a cell nearer to its far side.
fn fold(given: &Seams, pivot: CellPoint, columns: u64) -> Result<Seam> {
    use CellPoint::*;
    ensure!(matches!(pivot, T | F), Invalid, "a fold's pivot is T or F, not {pivot:?}");
    let point = given.point.ok_or_else(|| {
        error!(Invalid, "to cross a fold, say where on its cells the array lies: at T, U, V or F")
    })?;
    let (is_east, is_north) = (matches!(point, U | F), matches!(point, V | F));
    Ok(Seam {
        face: 0,
        border: Border { dim: 0, is_end: true },
        gap: i64::from(pivot == T) + i64::from(is_north),
        mirror: Some(columns as i64 - i64::from(pivot == F) - i64::from(is_east)),
        negates: given.component.is_some(),
    })
}

/// The seams of faces with so many rows and columns, if each link is answered by the face that it names.
fn between_faces(
    links: &[FaceLinks],
    lens: [u64; 2],
    places: [Stagger; 2],
    component: Option<Direction>,
) -> Result<ByFace> {
    let of = |face: usize, direction| match direction {
        Direction::Y => links.get(face).map(|it| it.y),
        Direction::X => links.get(face).map(|it| it.x),
    };
    let mut seams = vec![[[None; 2]; 2]; links.len()];
    for (face, seams) in seams.iter_mut().enumerate() {
        for (from, end) in
            [(Direction::Y, 0), (Direction::Y, 1), (Direction::X, 0), (Direction::X, 1)]
        {
            let Some((other, to, is_reversed)) = of(face, from).and_then(|it| it[end]) else {
                continue;
            };
            let is_end = (end == 1) == is_reversed;
            let [here, there] = [end == 1, is_end].map(|it| if it { "end" } else { "start" });
            ensure!(
                of(other, to).and_then(|it| it[usize::from(is_end)])
                    == Some((face, from, is_reversed)),
                Invalid,
                "the {here} of {from:?} on face {face} leads to the {there} of {to:?} on face {other}, \
                 which does not lead back"
            );
            ensure!(
                from == to || lens[0] == lens[1],
                Invalid,
                "faces {face} and {other} are rotated against each other, and are not square: {lens:?}"
            );
            let is_mirrored = from != to && !is_reversed;
            let (across, along) = (places[from as usize] as i64, places[1 - from as usize] as i64);
            seams[from as usize][end] = Some(Seam {
                face: other,
                border: Border { dim: to as usize, is_end },
                gap: i64::from(is_reversed) * if is_end { across - 1 } else { 1 - across },
                mirror: is_mirrored.then_some(lens[0] as i64 - along),
                negates: component
                    .is_some_and(|it| if it == from { is_reversed } else { is_mirrored }),
            });
        }
    }
    Ok(seams)
}

/// Whether a stencil can cross a seam that swaps the directions.
fn rotates(joined: &Joined) -> bool {
    let dims = joined.stencil.reaches.iter().filter_map(|reach| joined.dim_of(reach.axis));
    let seams = |dim: usize| joined.seams.iter().flat_map(move |face| face[dim]).flatten();
    dims.into_iter().any(|dim| seams(dim).any(|seam| seam.border.dim != dim))
}

/// Refuses a pass that would go through a whole face and beyond.
fn check_reach(joined: &Joined, value: &Value) -> Result<()> {
    for reach in &joined.pass().0.reaches {
        let Some(dim) = joined.dim_of(reach.axis) else { continue };
        let gaps =
            joined.seams.iter().flat_map(|face| face[dim]).flatten().map(|it| it.gap.max(0) as u64);
        let most = value.schema.region.len(reach.axis).saturating_sub(gaps.max().unwrap_or(0));
        ensure!(
            reach.before.max(reach.after) <= most,
            Invalid,
            "with these seams, a window reaches at most {most} cells along {:?}",
            value.schema.dims[reach.axis]
        );
    }
    Ok(())
}

/// A coordinate with one more cell at each end, across the seams.
fn continued(coordinate: &[f64], period: Option<f64>, dim: &str) -> Result<Arc<[f64]>> {
    let (first, last, step) =
        (coordinate[0], coordinate[coordinate.len() - 1], coordinate[1] - coordinate[0]);
    let (before, after) = match period {
        Some(period) => (last - period.copysign(step), first + period.copysign(step)),
        None => (first - step, last + step),
    };
    let all: Arc<[f64]> =
        [before].into_iter().chain(coordinate.iter().copied()).chain([after]).collect();
    match period {
        Some(period) => {
            ensure!(
                period > (last - first).abs(),
                Invalid,
                "the period of {dim:?}, {period}, must be more than its coordinate's range, {first} to {last}"
            );
        }
        None => {
            ensure!(
                all.windows(2).all(|pair| pair[1] - pair[0] == step),
                Invalid,
                "the steps of {dim:?} are unequal, so that across the seam is unknown; give the period of \
             a periodic dimension, or else divide a diff by the cells' widths"
            );
        }
    }
    Ok(all)
}
