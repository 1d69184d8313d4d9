//! A quick set of seeds. `halocline-sim run` runs more, and `halocline-sim replay` explains one.

use halocline_sim::{
    BACKUP_SEEDS, DISK_SEEDS, MIXED_SEEDS, SHARING_SEEDS, SPEED_SEEDS, STRIPE_SEEDS,
    TWO_DISK_SEEDS, run, run_analyses, run_flawed, run_flawed_analyses, run_flawed_statistics,
    run_programs, run_statistics,
};

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in 0..24 {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_keep_them_while_a_node_miscalculates() {
    for seed in 0..16 {
        println!("seed {seed}");
        assert!(run_flawed(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_keep_them_in_analyses() {
    for seed in 0..16 {
        println!("seed {seed}");
        assert!(run_analyses(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_keep_them_in_analyses_while_a_node_miscalculates() {
    for seed in 0..12 {
        println!("seed {seed}");
        assert!(run_flawed_analyses(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_with_several_disks_keep_them() {
    for seed in DISK_SEEDS.take(12) {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_with_several_disks_keep_them_with_shared_reading_and_parity() {
    let kinds = [SHARING_SEEDS, STRIPE_SEEDS];
    for seed in DISK_SEEDS.take(4).flat_map(|seed| kinds.map(|kind| kind + seed)) {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_with_two_disks_keep_them() {
    for seed in TWO_DISK_SEEDS.take(10).chain(TWO_DISK_SEEDS.take(3).map(|it| STRIPE_SEEDS + it)) {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_with_changing_speeds_keep_them() {
    for seed in SPEED_SEEDS.take(6).chain(SPEED_SEEDS.take(3).map(|it| STRIPE_SEEDS + it)) {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn the_first_mixed_seeds_keep_them_and_never_claim_more_than_their_disks_hold() {
    for seed in MIXED_SEEDS.take(8) {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_keep_them_in_statistics() {
    for seed in 0..3 {
        println!("seed {seed}");
        assert!(run_statistics(seed).commits > 0);
        assert!(run_flawed_statistics(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_keep_them_with_programs() {
    for seed in 0..1 {
        println!("seed {seed}");
        assert!(run_programs(seed).commits > 0);
    }
}

#[test]
fn the_first_seeds_with_backups_restore_them_exactly() {
    for seed in BACKUP_SEEDS.take(4).chain([STRIPE_SEEDS + BACKUP_SEEDS.start]) {
        println!("seed {seed}");
        assert!(run(seed).commits > 0);
    }
}

#[test]
fn a_seed_decides_every_message() {
    let first = [100, 101, 102, 103].map(run);
    assert_eq!(first, [100, 101, 102, 103].map(run));
    assert_ne!(first[0].trace, first[1].trace);
}

#[test]
fn a_job_ends_while_its_coordinator_reaches_only_some_nodes() {
    assert!(run(1616).commits > 0);
}
