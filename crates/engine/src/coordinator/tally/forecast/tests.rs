//! Twelve nodes that began with twelve tasks, of a second each.

use super::{super::rates::Gauge, *};

const TASK: f64 = 100.0;
const USUAL: UsualTask = UsualTask { cells: TASK, tasks_a_node: 12.0, loan_seconds: None };

fn own(tasks: f64) -> Work {
    Work { cells: tasks * TASK, density: 1.0, lenders: Vec::new() }
}

fn borrowed() -> Work {
    Work { lenders: vec![NodeId(1), NodeId(2)], ..own(1.0) }
}

fn at(pace: f64) -> Rates {
    let (making, speed) = (Some(TASK * pace), Some(pace));
    Rates { making, speed, first_brick: Some(0.0), ..Rates::default() }
}

/// `node` gives each node's rates, and the work that it has left.
fn of(age: f64, node: impl Fn(u64) -> (Rates, Work)) -> Forecast {
    let rates = (0..12).map(|id| (NodeId(id), node(id).0));
    let tasks = (0..12).map(|id| (NodeId(id), node(id).1, true));
    Forecast::default().next(age, USUAL, rates, tasks)
}

/// All but node 0 have had the usual pace, and have been seen to borrow a task in so many seconds.
fn after(age: f64, pace: f64, link: f64) -> Forecast {
    let usual = Rates { borrowed: Gauge { work: 1e9 * TASK, seconds: 1e9 * link }, ..at(1.0) };
    of(
        age,
        |id| if id == 0 { (at(pace), own(12.0 - age * pace)) } else { (usual, own(12.0 - age)) },
    )
}

fn late(forecast: &Forecast) -> Vec<u64> {
    forecast.late().map(|node| node.0).collect()
}

#[test]
fn no_node_is_late_in_the_first_quarter_nor_for_a_small_lag() {
    let ages = || (1..120).map(|it| f64::from(it) / 4.0);
    let late_after = |pace| ages().find(|&age| after(age, pace, 6.0).is_late(NodeId(0)));
    assert_eq!([0.0, 0.5, 0.8, 0.9].map(late_after), [Some(3.0), Some(3.0), Some(4.0), None]);
}

#[test]
fn a_node_must_seem_late_for_as_long_as_two_bricks_take() {
    let late_ages = |is_slow: fn(f64) -> bool| {
        let (mut forecast, mut ages) = (Forecast::default(), Vec::new());
        for age in [3.0, 4.0, 5.0, 6.0] {
            let pace = |id| if id == 0 && is_slow(age) { 0.5 } else { 1.0 };
            let rates =
                (0..12).map(|id| (NodeId(id), Rates { first_brick: Some(1.0), ..at(pace(id)) }));
            let tasks = (0..12).map(|id| (NodeId(id), own(12.0 - age * pace(id)), true));
            forecast = forecast.next(age, USUAL, rates, tasks);
            ages.extend(forecast.is_late(NodeId(0)).then_some(age));
        }
        ages
    };
    assert_eq!(late_ages(|_| true), [5.0, 6.0]);
    assert!(late_ages(|age| age != 5.0).is_empty());
}

#[test]
fn a_node_that_is_far_behind_is_late_although_forecasts_once_scattered() {
    let scattered = of(6.0, |id| (at(1.0), own(2.0 * id as f64)));
    let late_with = |left| {
        let rates = (0..12).map(|id| (NodeId(id), at(1.0)));
        let tasks = (0..12).map(|id| (NodeId(id), own(if id == 0 { left } else { 4.0 }), true));
        late(&scattered.next(8.0, USUAL, rates, tasks))
    };
    assert!(scattered.scatter == 4.0);
    assert_eq!([late_with(7.0), late_with(9.0)], [vec![], vec![0]]);
}

#[test]
fn links_that_have_been_timed_need_no_guess() {
    let borrowing = |loan_seconds| {
        let rates = (0..12).map(|id| (NodeId(id), at(1.0)));
        let tasks = (0..12).map(|id| (NodeId(id), own(1.0), true));
        let usual = UsualTask { loan_seconds, ..USUAL };
        Forecast::default().next(11.0, usual, rates, tasks).end_with(NodeId(5), &borrowed())
    };
    assert_eq!([None, Some(2.0)].map(|it| borrowing(it).round()), [6.0, 2.0]);
}

#[test]
fn a_node_of_the_usual_pace_is_late_if_its_cells_take_more_room() {
    let density = |id| if id == 3 { 1.4 } else { 1.0 };
    assert_eq!(late(&of(3.0, |id| (at(1.0), Work { density: density(id), ..own(9.0) }))), [3]);
}

#[test]
fn where_all_nodes_differ_only_the_tail_is_late() {
    let left = |id| if id == 11 { 30.0 } else { 2.0 + id as f64 };
    assert_eq!(late(&of(6.0, |id| (at(1.0), own(left(id))))), [11]);
}

#[test]
fn a_node_that_is_only_busy_with_moved_work_is_not_relieved_in_turn() {
    let mut forecast = after(4.0, 1.0, 6.0);
    (0..8).for_each(|_| forecast.add(NodeId(5), &borrowed()));
    assert!(forecast.end(NodeId(1)) > 10.0 && late(&forecast).is_empty());
}

#[test]
fn work_moves_only_if_the_link_would_bring_it_in_time() {
    let moves = |age, link| {
        let forecast = after(age, 0.7, link);
        forecast.beats(forecast.end_with(NodeId(5), &borrowed()), NodeId(0))
    };
    assert_eq!([moves(4.0, 6.0), moves(11.0, 7.0), moves(11.0, 1.0)], [true, false, true]);
}

#[test]
fn borrowing_overlaps_own_work_until_a_link_is_full() {
    let (mut forecast, taker) = (after(2.0, 0.5, 6.0), NodeId(5));
    let mut add = || {
        let end = forecast.end_with(taker, &borrowed()).round();
        forecast.add(taker, &borrowed());
        end
    };
    assert_eq!([add(), add(), add()], [10.0, 12.0, 18.0]);
    assert_eq!(forecast.lenders_end(&borrowed()).round(), 12.0);
}

#[test]
fn where_cores_are_scarce_a_move_costs_both_ends_more_than_it_saves() {
    let forecast = of(4.0, |_| (Rates { on_cores: 1.0, ..at(1.0) }, own(8.0)));
    assert_eq!(forecast.end_with(NodeId(5), &borrowed()), 9.0 + SENDING);
    assert_eq!(forecast.lenders_end(&borrowed()), 8.0 + SENDING / 2.0);
}

#[test]
fn a_stalled_node_takes_nothing_on_even_once_it_has_been_relieved_of_all() {
    let mut forecast = after(3.0, 0.0, 6.0);
    forecast.remove(NodeId(0), &own(12.0));
    assert!(!forecast.is_late(NodeId(0)));
    assert_eq!(forecast.end_with(NodeId(0), &own(1.0)), f64::INFINITY);
}

#[test]
fn before_any_measurement_nobody_is_late_and_the_least_loaded_would_finish_first() {
    let forecast = of(0.0, |id| (Rates::default(), own(1.0 + 5.0 * id as f64)));
    assert!(late(&forecast).is_empty());
    let ends = (0..3).map(|node| forecast.end_with(NodeId(node), &own(1.0)));
    assert!(ends.is_sorted_by(|a, b| a < b));
}
