//! The digest and the count of row accesses. Other tests check the state with them, and could not fail if they were constant.

use super::*;

#[test]
fn the_digest_changes_with_the_work_and_not_with_time() {
    let mut log = Log::new();
    let empty = log.state.image().digest();
    log.wait(seconds(1));
    assert_eq!(log.state.image().digest(), empty);
    log.enqueue("job", job_in("q"));
    assert_ne!(log.state.image().digest(), empty);
}

#[test]
fn reading_or_writing_a_row_is_counted() {
    let mut log = Log::new();
    log.enqueue("job", job_in("q"));
    let before = State::row_accesses();
    log.job("job");
    assert_eq!(State::row_accesses(), before + 1);
    collections::Table::default().insert(());
    assert_eq!(State::row_accesses(), before + 2);
}
