//! The *lists* in a formula: positions, groups, places and values, which grow with an axis.
//!
//! A job's record refers to its long lists, and does not hold them. They are packed, and each is kept
//! and sent once, however many operators have it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Action, Binning, Digest, Gather, Index, Layer, LayerAction, LineKind, Op, Result, Stage,
    Stencil, StencilKind, Table, error, limits, strides,
};

/// A list of at most this many bytes stays in its formula.
const SHORT_BYTES: usize = 4 << 10;

/// Where an operator keeps a list.
enum Slot<'a> {
    Cells(&'a mut Bytes),
    Groups(&'a mut Arc<[u32]>),
    Places(&'a mut Arc<[u64]>),
    Floats(&'a mut Arc<[f64]>),
}

#[derive(Clone)]
enum List {
    Cells(Bytes),
    Groups(Arc<[u32]>),
    Places(Arc<[u64]>),
    Floats(Arc<[f64]>),
}

/// A list's packed form. Cells that are in no order are smaller as they are.
#[derive(Clone, Serialize, Deserialize)]
enum Packed {
    Plain(Bytes),
    Cells { size: u8, strides: Bytes },
    Groups(Bytes),
    Places(Bytes),
    Floats(Bytes),
}

/// The long lists of some operators, no two of them equal.
#[derive(Default)]
pub struct Lists {
    lists: Vec<(List, Packed)>,
    numbers: BTreeMap<Digest, usize>,
    /// The place among all the operators' slots of each that has been emptied, with its list's number.
    taken: Vec<(usize, usize)>,
    slots: usize,
}

impl Lists {
    /// Takes the long lists out of an action whose cells have this size, and gives their numbers. Each
    /// comes with its place among the action's lists.
    fn take(&mut self, action: &mut Action, size: usize) -> Vec<(usize, usize)> {
        let (slots, first) = (slots(action), self.slots);
        self.slots += slots.len();
        let long = slots.into_iter().enumerate().filter(|(_, slot)| slot.bytes() > SHORT_BYTES);
        let numbered = Vec::from_iter(long.map(|(nth, it)| (nth, self.number(it.take(), size))));
        self.taken.extend(numbered.iter().map(|&(nth, number)| (first + nth, number)));
        numbered
    }

    fn number(&mut self, list: List, size: usize) -> usize {
        if let Some(known) = self.lists.iter().position(|(own, _)| own.is(&list)) {
            return known;
        }
        let packed = list.pack(size);
        let number = *self.numbers.entry(Digest::of_value(&packed)).or_insert(self.lists.len());
        if number == self.lists.len() {
            self.lists.push((list, packed));
        }
        number
    }

    /// Makes an action share its long lists with any earlier one that has the same. Gives the bytes
    /// of those lists, and a stand-in for the action that is as good for telling it from others.
    pub fn share(&mut self, action: &mut Action, size: usize) -> (u64, impl Serialize + use<>) {
        let numbers = self.take(action, size);
        let (bare, mut slots, mut bytes) = (action.clone(), slots(action), 0);
        for &(nth, number) in &numbers {
            slots[nth].put(self.lists[number].0.clone()).expect("it came from there");
            bytes += slots[nth].bytes() as u64;
        }
        (bytes, (bare, numbers))
    }

    /// What they take in memory, and what they take packed.
    pub fn bytes(&self) -> [u64; 2] {
        let each = self.lists.iter().map(|(list, packed)| [list.bytes(), packed.bytes().len()]);
        each.fold([0, 0], |[a, b], [plain, packed]| [a + plain as u64, b + packed as u64])
    }

    /// Whether some stages have any long list.
    pub fn are_in(stages: &mut [Stage]) -> bool {
        actions(stages).flat_map(|(action, _)| slots(action)).any(|it| it.bytes() > SHORT_BYTES)
    }

    /// Takes the long lists out of some stages, which can then be described but not run.
    pub fn take_from(stages: &mut [Stage]) -> Self {
        let mut lists = Self::default();
        actions(stages).for_each(|(action, size)| drop(lists.take(action, size)));
        lists
    }

    /// The form that [`restore`](Self::restore) takes. It is empty if there are no lists.
    pub fn encode(&self) -> Bytes {
        if self.lists.is_empty() {
            return Bytes::new();
        }
        let packed = Vec::from_iter(self.lists.iter().map(|(_, packed)| packed));
        postcard::to_stdvec(&(packed, &self.taken)).expect("plain data always serialises").into()
    }

    /// Puts lists back into the stages that they were taken from.
    pub fn restore(stages: &mut [Stage], encoded: &[u8]) -> Result<()> {
        if encoded.is_empty() {
            return Ok(());
        }
        let damaged = || error!(Corrupt, "a job's lists do not fit its formulas");
        let (packed, taken): (Vec<Packed>, Vec<(usize, usize)>) = postcard::from_bytes(encoded)?;
        let mut room = limits::LIST_BYTES as usize;
        let mut unpack = |it: &Packed| it.unpack(room).inspect(|list| room -= list.bytes());
        let lists: Vec<_> =
            packed.iter().map(&mut unpack).collect::<Option<_>>().ok_or_else(damaged)?;
        let mut slots = Vec::from_iter(actions(stages).flat_map(|(action, _)| slots(action)));
        let mut put =
            |&(nth, number): &(usize, usize)| slots.get_mut(nth)?.put(lists.get(number)?.clone());
        taken.iter().try_for_each(&mut put).ok_or_else(damaged)
    }
}

fn actions(stages: &mut [Stage]) -> impl Iterator<Item = (&mut Action, usize)> {
    let operators = stages.iter_mut().flat_map(|stage| match &mut stage.op {
        Op::Formula(formula) => &mut formula.operators[..],
        _ => &mut [],
    });
    operators.map(|operator| (&mut operator.action, operator.dtype.size()))
}

/// An action's lists. Running jobs are stored with places in this order, so a new kind of list in
/// an old kind of action needs a migration.
fn slots(action: &mut Action) -> Vec<Slot<'_>> {
    let mut slots = Vec::new();
    match action {
        Action::Gather(Gather { table, indices }) => {
            if let Table::Constant(_, cells) = table {
                slots.push(Slot::Cells(cells));
            }
            for index in indices {
                match index {
                    Index::Lookup { places, .. } => slots.push(Slot::Places(places)),
                    Index::Runs { starts, places, .. } => {
                        slots.extend([starts].into_iter().chain(places).map(Slot::Places));
                    }
                    _ => {}
                }
            }
        }
        Action::Reduce(reduce) => slots.extend(reduce.groups.as_mut().map(Slot::Groups)),
        Action::Stencil(stencil) => of_stencil(stencil, &mut slots),
        Action::Cascade(cascade) => of_layers(&mut cascade.layers, &mut slots),
        Action::Lines(lines) => of_lines(&mut lines.kind, &mut slots),
        _ => {}
    }
    slots
}

fn of_stencil<'a>(stencil: &'a mut Stencil, slots: &mut Vec<Slot<'a>>) {
    match &mut stencil.kind {
        StencilKind::Gradient { coordinate, .. } | StencilKind::Interpolate { coordinate, .. } => {
            slots.push(Slot::Floats(coordinate));
        }
        StencilKind::Joined(joined) => of_stencil(&mut Arc::make_mut(joined).stencil, slots),
        StencilKind::Stack(layers) => of_layers(layers, slots),
        _ => {}
    }
}

fn of_layers<'a>(layers: &'a mut Arc<[Layer]>, slots: &mut Vec<Slot<'a>>) {
    for layer in Arc::make_mut(layers) {
        if let LayerAction::Stencil(stencil) = &mut layer.action {
            of_stencil(stencil, slots);
        }
    }
}

fn of_lines<'a>(kind: &'a mut LineKind, slots: &mut Vec<Slot<'a>>) {
    match kind {
        LineKind::Quantiles { pools, .. } => {
            slots.extend(pools.as_mut().map(|it| Slot::Groups(&mut it.groups)));
        }
        LineKind::Extreme { labels, .. } => slots.extend(labels.as_mut().map(Slot::Floats)),
        LineKind::Fit { x, pools, .. } => {
            slots.push(Slot::Floats(x));
            slots.extend(pools.as_mut().map(|it| Slot::Groups(&mut it.groups)));
        }
        LineKind::Crossings { levels } => slots.push(Slot::Floats(levels)),
        LineKind::Bins { keys, .. } | LineKind::IntegerBins { keys, .. } => {
            slots.extend(keys.iter_mut().map(|key| match key {
                Binning::Labels(numbers) | Binning::Edges(numbers, _) => Slot::Floats(numbers),
            }));
        }
        LineKind::InRuns { kind, .. } => of_lines(kind, slots),
        _ => {}
    }
}

impl Slot<'_> {
    fn bytes(&self) -> usize {
        match self {
            Self::Cells(list) => list.len(),
            Self::Groups(list) => size_of_val(&list[..]),
            Self::Places(list) => size_of_val(&list[..]),
            Self::Floats(list) => size_of_val(&list[..]),
        }
    }

    fn take(self) -> List {
        match self {
            Self::Cells(list) => List::Cells(std::mem::take(list)),
            Self::Groups(list) => List::Groups(std::mem::take(list)),
            Self::Places(list) => List::Places(std::mem::take(list)),
            Self::Floats(list) => List::Floats(std::mem::take(list)),
        }
    }

    /// None if the list is of another kind.
    fn put(&mut self, list: List) -> Option<()> {
        match (self, list) {
            (Self::Cells(slot), List::Cells(list)) => **slot = list,
            (Self::Groups(slot), List::Groups(list)) => **slot = list,
            (Self::Places(slot), List::Places(list)) => **slot = list,
            (Self::Floats(slot), List::Floats(list)) => **slot = list,
            _ => return None,
        }
        Some(())
    }
}

impl List {
    fn bytes(&self) -> usize {
        match self {
            Self::Cells(list) => list.len(),
            Self::Groups(list) => size_of_val(&list[..]),
            Self::Places(list) => size_of_val(&list[..]),
            Self::Floats(list) => size_of_val(&list[..]),
        }
    }

    /// Whether both are the same memory.
    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Cells(a), Self::Cells(b)) => std::ptr::eq(&a[..], &b[..]),
            (Self::Groups(a), Self::Groups(b)) => Arc::ptr_eq(a, b),
            (Self::Places(a), Self::Places(b)) => Arc::ptr_eq(a, b),
            (Self::Floats(a), Self::Floats(b)) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }

    fn pack(&self, size: usize) -> Packed {
        match self {
            Self::Cells(cells) => {
                let word =
                    |cell: &[u8]| cell.iter().rfold(0, |word, &it| word << 8 | u64::from(it));
                let strides = strides::pack(cells.chunks(size).map(word));
                match strides.len() < cells.len() {
                    true => Packed::Cells { size: size as u8, strides },
                    false => Packed::Plain(cells.clone()),
                }
            }
            Self::Groups(list) => Packed::Groups(strides::pack(list.iter().map(|&it| it.into()))),
            Self::Places(list) => Packed::Places(strides::pack(list.iter().copied())),
            Self::Floats(list) => Packed::Floats(strides::pack(list.iter().map(|it| it.to_bits()))),
        }
    }
}

impl Packed {
    fn bytes(&self) -> &Bytes {
        match self {
            Self::Plain(bytes)
            | Self::Cells { strides: bytes, .. }
            | Self::Groups(bytes)
            | Self::Places(bytes)
            | Self::Floats(bytes) => bytes,
        }
    }

    /// None if it is malformed, or would take more than these bytes.
    fn unpack(&self, room: usize) -> Option<List> {
        let packed = self.bytes();
        Some(match *self {
            Self::Plain(_) => List::Cells((packed.len() <= room).then(|| packed.clone())?),
            Self::Cells { size: size @ 1..=8, .. } => {
                let (size, mut cells) = (usize::from(size), Vec::new());
                strides::unpack(packed, room / size, |it| cells.extend(&it.to_le_bytes()[..size]))?;
                List::Cells(cells.into())
            }
            Self::Cells { .. } => return None,
            Self::Groups(_) => List::Groups(words(packed, room, |word| word as u32)?),
            Self::Places(_) => List::Places(words(packed, room, |word| word)?),
            Self::Floats(_) => List::Floats(words(packed, room, f64::from_bits)?),
        })
    }
}

fn words<T>(packed: &[u8], room: usize, convert: impl Fn(u64) -> T) -> Option<Arc<[T]>> {
    let mut list = Vec::new();
    strides::unpack(packed, room / size_of::<T>(), |word| list.push(convert(word)))?;
    Some(list.into())
}
