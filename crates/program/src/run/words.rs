//! The word registers.
//!
//! Each has a *row* with a word for every lane, and one word that some lanes *share* in place of
//! theirs. While all the active lanes share it, an operation is done once. So counters and indices
//! cost little, even inside a branch, and this is found while running, by no analysis that could err.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use super::mask::{GROUP, GROUPS, Group, LANES, Mask, bits_of, blend, group_of, put};
use crate::{
    code::{Start, Word},
    operations::{Arithmetic, Loop, Once, Test},
};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Aligned(Group);

#[derive(Clone, Copy)]
struct Register {
    sharers: Mask,
    shared: u64,
    /// The first of its row's groups. Constants have no row.
    row: usize,
    is_temporary: bool,
}

/// What the active lanes hold in a register.
#[derive(Clone, Copy)]
pub enum Operand {
    Shared(u64),
    /// The first of a row's groups.
    Row(usize),
}

/// Where to find each group of an operand. A shared word has one group of copies, and no step.
#[derive(Clone, Copy)]
pub struct Source {
    first: usize,
    step: usize,
}

#[derive(Default)]
pub struct Words {
    registers: Vec<Register>,
    variables: Vec<Word>,
    /// Two groups for copies of shared words, and then the rows.
    groups: Vec<Aligned>,
}

const SPARE_GROUPS: usize = 2;

fn has_row(start: &Start) -> bool {
    matches!(start, Start::Zero | Start::Temporary)
}

impl Words {
    pub fn memory_bytes(starts: &[Start]) -> usize {
        let groups = SPARE_GROUPS + GROUPS * starts.iter().filter(|it| has_row(it)).count();
        groups * size_of::<Group>() + starts.len() * (size_of::<Register>() + size_of::<Word>())
    }

    pub fn new(starts: &[Start]) -> Self {
        let (mut words, mut row) = (Self::default(), SPARE_GROUPS);
        for (nth, start) in starts.iter().enumerate() {
            let shared = if let Start::Constant(word) = start { *word } else { 0 };
            let is_temporary = *start == Start::Temporary;
            words.registers.push(Register { sharers: Mask::ALL, shared, row, is_temporary });
            words.variables.extend((*start == Start::Zero).then_some(Word(nth as u32)));
            row += if has_row(start) { GROUPS } else { 0 };
        }
        Self { groups: vec![Aligned::zeroed(); row], ..words }
    }

    pub fn clear_variables(&mut self) {
        for variable in &self.variables {
            let register = &mut self.registers[variable.0 as usize];
            (register.sharers, register.shared) = (Mask::ALL, 0);
        }
    }

    /// One lane's word.
    pub fn get(&self, word: Word, lane: usize) -> u64 {
        let register = &self.registers[word.0 as usize];
        if register.sharers.has(lane) { register.shared } else { self.row(register.row)[lane] }
    }

    #[inline(always)]
    pub fn row(&self, first: usize) -> &[u64; LANES] {
        cast_slice(&self.groups[first..first + GROUPS]).try_into().expect("a row has all the lanes")
    }

    #[inline(always)]
    pub fn lane(&self, operand: Operand, lane: usize) -> u64 {
        match operand {
            Operand::Shared(word) => word,
            Operand::Row(first) => self.groups[first + lane / GROUP].0[lane % GROUP],
        }
    }

    #[inline(always)]
    pub fn read(&mut self, word: Word, active: Mask) -> Operand {
        let register = &mut self.registers[word.0 as usize];
        if active.is_within(register.sharers) {
            return Operand::Shared(register.shared);
        }
        if !(active & register.sharers).is_empty() {
            let lanes = std::mem::replace(&mut register.sharers, Mask::NONE);
            spread(register, lanes, &mut self.groups);
        }
        Operand::Row(register.row)
    }

    /// Gives all the active lanes one word.
    #[inline(always)]
    pub fn share(&mut self, word: Word, shared: u64, active: Mask) {
        let register = &mut self.registers[word.0 as usize];
        let others = register.sharers & !active;
        if !register.is_temporary && !others.is_empty() {
            if register.shared == shared {
                register.sharers = others | active;
                return;
            }
            spread(register, others, &mut self.groups);
        }
        (register.sharers, register.shared) = (active, shared);
    }

    /// The row in which the caller is to write all the active lanes, and no others.
    #[inline(always)]
    pub fn row_to_write(&mut self, word: Word, active: Mask) -> &mut [u64; LANES] {
        let register = &mut self.registers[word.0 as usize];
        register.sharers = register.sharers & !active;
        let groups = &mut self.groups[register.row..register.row + GROUPS];
        cast_slice_mut(groups).try_into().expect("a row has all the lanes")
    }

    /// Writes the active lanes, given how to make each of their groups.
    #[inline(always)]
    pub fn write(&mut self, word: Word, active: Mask, make: impl Fn(&Self, usize) -> Group) {
        let register = &mut self.registers[word.0 as usize];
        register.sharers = register.sharers & !active;
        let (row, unneeded) = (register.row, if register.is_temporary { u32::MAX } else { 0 });
        active.each_group(
            #[inline(always)]
            |group, bits| {
                let new = make(self, group);
                put(bits | unneeded, &new, &mut self.groups[row + group].0);
            },
        );
    }

    /// `spare` is 0 or 1, and differs for the operands of one instruction.
    #[inline(always)]
    pub fn source(&mut self, operand: Operand, spare: usize) -> Source {
        match operand {
            Operand::Row(first) => Source { first, step: 1 },
            Operand::Shared(word) => {
                self.groups[spare].0 = [word; GROUP];
                Source { first: spare, step: 0 }
            }
        }
    }

    #[inline(always)]
    pub fn group(&self, source: Source, group: usize) -> &Group {
        &self.groups[source.first + source.step * group].0
    }

    #[inline(always)]
    pub fn compute(&mut self, op: Arithmetic, to: Word, [a, b]: [Word; 2], active: Mask) {
        match (self.read(a, active), self.read(b, active)) {
            (Operand::Shared(a), Operand::Shared(b)) => {
                self.share(to, op.apply(Once(a, b)), active)
            }
            (a, b) => {
                let sources = [self.source(a, 0), self.source(b, 1)];
                op.apply(Computing { words: self, to, sources, active });
            }
        }
    }

    /// The active lanes for which a test holds.
    #[inline(always)]
    pub fn compare(&mut self, test: Test, [a, b]: [Word; 2], active: Mask) -> Mask {
        match (self.read(a, active), self.read(b, active)) {
            (Operand::Shared(a), Operand::Shared(b)) if test.apply(Once(a, b)) => active,
            (Operand::Shared(_), Operand::Shared(_)) => Mask::NONE,
            (a, b) => {
                let sources = [self.source(a, 0), self.source(b, 1)];
                test.apply(Comparing { words: self, sources, active })
            }
        }
    }

    #[inline(always)]
    pub fn blend(&mut self, to: Word, test: Mask, [mut a, mut b]: [Word; 2], active: Mask) {
        if active.is_within(test) {
            b = a;
        } else if active.is_within(!test) {
            a = b;
        }
        match (self.read(a, active), self.read(b, active)) {
            (Operand::Shared(a), Operand::Shared(b)) if a == b => self.share(to, a, active),
            (a, b) => {
                let (a, b) = (self.source(a, 0), self.source(b, 1));
                self.write(
                    to,
                    active,
                    #[inline(always)]
                    |words, nth| blend(test.0[nth], words.group(a, nth), words.group(b, nth)),
                );
            }
        }
    }
}

/// Copies a register's shared word into its row.
#[inline(always)]
fn spread(register: &Register, lanes: Mask, groups: &mut [Aligned]) {
    let copies = [register.shared; GROUP];
    lanes.each_group(
        #[inline(always)]
        |group, bits| put(bits, &copies, &mut groups[register.row + group].0),
    );
}

struct Computing<'a> {
    words: &'a mut Words,
    to: Word,
    sources: [Source; 2],
    active: Mask,
}

impl Loop<u64> for Computing<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, operation: impl Fn(u64, u64) -> u64) {
        let Self { words, to, sources: [a, b], active } = self;
        words.write(
            to,
            active,
            #[inline(always)]
            |words, group| {
                let (a, b) = (words.group(a, group), words.group(b, group));
                group_of(
                    #[inline(always)]
                    |lane| operation(a[lane], b[lane]),
                )
            },
        );
    }
}

struct Comparing<'a> {
    words: &'a Words,
    sources: [Source; 2],
    active: Mask,
}

impl Loop<bool> for Comparing<'_> {
    type Output = Mask;

    #[inline(always)]
    fn run(self, test: impl Fn(u64, u64) -> bool) -> Mask {
        let (Self { words, sources: [a, b], active }, mut holds) = (self, Mask::NONE);
        active.each_group(
            #[inline(always)]
            |group, bits| {
                let (a, b) = (words.group(a, group), words.group(b, group));
                holds.0[group] = bits
                    & bits_of(
                        #[inline(always)]
                        |lane| test(a[lane], b[lane]),
                    );
            },
        );
        holds
    }
}
