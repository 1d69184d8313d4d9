//! Tests of whole clusters of real processes, through the interface that users have.
//!
//! They are written from the docs, and take their answers from `halocline-reference`.
//! `HALOCLINE_TEST_SEEDS=0..5000` runs the random cases on other seeds.

mod appends;
mod archives;
mod beyond;
mod bits;
mod cases;
mod damage;
mod digits;
mod extremes;
mod faults;
mod full;
mod growth;
mod jobs;
mod lab;
mod labels;
mod lists;
mod losses;
mod miscalculation;
mod plan_faults;
mod plan_reruns;
mod plan_witness;
mod plans;
mod products;
mod programs;
mod racks;
mod recovery;
mod reuse;
mod scale;
mod seams;
mod takeover;
mod upgrades;
mod uploads;
mod versions;
