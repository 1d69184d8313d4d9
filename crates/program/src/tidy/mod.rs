//! Makes a verified program quicker. No line's results or failure change.

mod variables;

use crate::{
    code::{Condition, Flag, Instruction, Program},
    operations::Arithmetic,
};

/// `temporaries` are the flags that only one instruction reads, each time that they are written.
pub fn tidy(program: &mut Program, temporaries: &[Flag]) {
    variables::merge(program);
    let instructions = &mut program.instructions;
    let mut is_kept = vec![true; instructions.len()];
    for at in 0..instructions.len() - 1 {
        match &mut instructions[at..at + 2] {
            [Instruction::Arithmetic { op: Arithmetic::Copy, to, a, .. }, _] if to == a => {}
            &mut [
                Instruction::Compare { test, to, a, b },
                Instruction::Branch { ref mut condition, .. }
                | Instruction::Turn { ref mut condition, .. },
            ] if *condition == Condition::Flag(to) && temporaries.contains(&to) => {
                *condition = Condition::Test(test, a, b);
            }
            _ => continue,
        }
        is_kept[at] = false;
    }
    // Where the second arm is now empty, its lanes can stay parked until the first has ended.
    let mut next = instructions.len() - 1;
    for at in (0..next).rev() {
        if let (Instruction::Switch { park }, Instruction::Join { park: joined }) =
            (instructions[at], instructions[next])
        {
            is_kept[at] = park != joined;
        }
        next = if is_kept[at] { at } else { next };
    }
    keep_only(program, &is_kept);
}

/// What went to an instruction that is removed goes to the next.
fn keep_only(program: &mut Program, is_kept: &[bool]) {
    fn keep<T>(items: &mut Vec<T>, is_kept: &[bool]) {
        let mut is_kept = is_kept.iter();
        items.retain(|_| is_kept.next() == Some(&true));
    }
    let count = |before: &mut usize, &is_kept| {
        Some(std::mem::replace(before, *before + usize::from(is_kept)))
    };
    let places = Vec::from_iter(is_kept.iter().scan(0, count));
    for (instruction, exit) in program.instructions.iter_mut().zip(&mut program.exits) {
        *exit = places[*exit];
        if let Instruction::Repeat { start, .. } = instruction {
            *start = places[*start];
        }
    }
    keep(&mut program.instructions, is_kept);
    keep(&mut program.exits, is_kept);
    keep(&mut program.notes, is_kept);
}
