//! Gives one register to a variable and its copy, unless some line could need both at once.
//!
//! The front end makes a variable for each assignment, and copies them where paths meet.
//! A lane behaves as if it ran alone, so the usual analysis
//! of which variables are *live*, or may yet be read, holds for it.

use std::collections::BTreeMap;

use crate::{
    code::{Condition, Instruction, Note, Part, Program, Start, Word},
    operations::Arithmetic,
};

/// Only this many variables are merged, which bounds the time that it takes.
const MOST: usize = 512;
/// The analysis needs about one sweep for each level of loops. It is given up after this many instructions.
const MOST_VISITS: usize = 1 << 20;

/// Some variables, by their numbers here.
#[derive(Clone, Copy, Default, PartialEq)]
struct Set([u64; MOST / 64]);

impl Set {
    fn has(&self, nth: usize) -> bool {
        self.0[nth / 64] >> (nth % 64) & 1 == 1
    }

    fn put(&mut self, nth: usize, is_in: bool) {
        self.0[nth / 64] = self.0[nth / 64] & !(1 << (nth % 64)) | u64::from(is_in) << (nth % 64);
    }

    fn add(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own |= other);
    }
}

/// What one instruction does to the variables, and where a lane may go from it.
#[derive(Default)]
struct Effect {
    reads: Set,
    writes: Vec<usize>,
    copied: Option<usize>,
    next: Vec<usize>,
    live_before: Set,
    live_after: Set,
}

pub fn merge(program: &mut Program) {
    let all = (0..program.words.len()).filter(|&word| program.words[word] == Start::Zero);
    let variables = Vec::from_iter(all.map(|word| Word(word as u32)).take(MOST));
    let number = |word: Word| variables.binary_search_by_key(&word.0, |it| it.0).ok();
    let mut effects = effects(program, number);
    if !find_live(&mut effects) {
        return;
    }
    // A variable clashes with all that are live where it is written, but for one that it is a copy of.
    let mut clashes = vec![Set::default(); variables.len()];
    for Effect { writes, copied, live_after, .. } in &effects {
        let mut others = *live_after;
        copied.iter().for_each(|&source| others.put(source, false));
        writes.iter().for_each(|&written| clashes[written].add(others));
    }
    // Each variable's stand-in, which has the clashes of all that it stands for.
    let mut leaders = Vec::from_iter(0..variables.len());
    for Effect { writes, copied, .. } in &effects {
        let (Some(&to), &Some(from)) = (writes.first(), copied) else { continue };
        let (a, b) = (leaders[to], leaders[from]);
        if a == b || clashes[a].has(b) || clashes[b].has(a) {
            continue;
        }
        let theirs = clashes[b];
        clashes[a].add(theirs);
        clashes.iter_mut().filter(|it| it.has(b)).for_each(|it| it.put(a, true));
        leaders.iter_mut().filter(|it| **it == b).for_each(|it| *it = a);
    }
    for (instruction, note) in program.instructions.iter_mut().zip(&mut program.notes) {
        each_word(instruction, note, |word, _| {
            *word = number(*word).map_or(*word, |nth| variables[leaders[nth]]);
        });
    }
}

fn effects(program: &mut Program, number: impl Fn(Word) -> Option<usize>) -> Vec<Effect> {
    use Instruction::{Branch, End, Join, Leave, Repeat, Switch, Turn};
    // Lanes that return are parked in a flag that nothing joins.
    let (mut joins, mut switches) = (BTreeMap::new(), BTreeMap::new());
    for (at, instruction) in program.instructions.iter().enumerate() {
        match instruction {
            Join { park } | Repeat { park, .. } => joins.insert(park.0, at),
            Switch { park } => switches.insert(park.0, at),
            _ => None,
        };
    }
    let effect = |(at, (instruction, note)): (usize, (&mut Instruction, &mut Note))| {
        let mut effect = Effect::default();
        each_word(instruction, note, |word, is_written| match number(*word) {
            Some(nth) if is_written => effect.writes.push(nth),
            Some(nth) => effect.reads.put(nth, true),
            None => {}
        });
        if let Instruction::Arithmetic { op: Arithmetic::Copy, a, .. } = *instruction {
            effect.copied = number(a);
        }
        effect.next = match *instruction {
            Branch { park, .. } => vec![at + 1, switches[&park.0] + 1],
            Turn { park, .. } => vec![at + 1, joins[&park.0]],
            Switch { park } | Leave { park } => joins.get(&park.0).copied().into_iter().collect(),
            Repeat { start, .. } => vec![start],
            End => Vec::new(),
            _ => vec![at + 1],
        };
        effect
    };
    program.instructions.iter_mut().zip(&mut program.notes).enumerate().map(effect).collect()
}

/// Says whether it has finished.
fn find_live(effects: &mut [Effect]) -> bool {
    (0..MOST_VISITS / effects.len()).any(|_| {
        let mut is_settled = true;
        for at in (0..effects.len()).rev() {
            let mut live = Set::default();
            effects[at].next.iter().for_each(|&next| live.add(effects[next].live_before));
            let effect = &mut effects[at];
            effect.live_after = live;
            effect.writes.iter().for_each(|&written| live.put(written, false));
            live.add(effect.reads);
            is_settled &= std::mem::replace(&mut effect.live_before, live) == live;
        }
        is_settled
    })
}

/// Calls `visit` with each word that an instruction or its message names, and whether it is written.
fn each_word(
    instruction: &mut Instruction,
    note: &mut Note,
    mut visit: impl FnMut(&mut Word, bool),
) {
    use Instruction::*;
    let (written, read): (&mut [Word], Vec<&mut Word>) = match instruction {
        Arithmetic { to, a, b, .. }
        | Blend { to, a, b, .. }
        | Index { to, index: a, length: b }
        | Load { to, index: a, length: b, .. } => (std::slice::from_mut(to), vec![a, b]),
        Call { to, arguments, .. } => (std::slice::from_mut(to), arguments.iter_mut().collect()),
        Select { to, length, rank, .. } => (to, vec![length, rank]),
        Compare { a, b, .. }
        | Require { a, b, .. }
        | Branch { condition: Condition::Test(_, a, b), .. }
        | Turn { condition: Condition::Test(_, a, b), .. } => (&mut [], vec![a, b]),
        Store { index, length, value, .. } => (&mut [], vec![index, length, value]),
        Resize { length, new, .. } => {
            visit(length, false);
            (std::slice::from_mut(length), vec![new])
        }
        Charge { turns: word } | Sort { length: word, .. } | Argsort { length: word, .. } => {
            (&mut [], vec![word])
        }
        Logic { .. } | Branch { .. } | Turn { .. } | Switch { .. } | Join { .. } => return,
        Leave { .. } | Repeat { .. } | End => return,
    };
    written.iter_mut().for_each(|word| visit(word, true));
    read.into_iter().for_each(|word| visit(word, false));
    for part in &mut note.message {
        if let Part::Value(_, word) = part {
            visit(word, false);
        }
    }
}
