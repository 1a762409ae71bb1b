use std::time::Duration;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::{
    scaling::{Scaler, Work},
    *,
};

const PATIENCE: Duration = Duration::from_secs(60);
const PERIOD: Duration = Duration::from_millis(20);

#[tokio::test]
async fn a_connection_moves_with_its_tasks_and_its_socket_and_needs_nothing_of_the_loop_that_it_left() {
    let loops = Loops::start_unscaled(2);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut socket = Socket::new(listener.accept().await.unwrap().0);
    loops.spawner(7).spawn(async move {
        while socket.get().unwrap().read_u8().await.is_ok() {
            // A task moves only between polls, and on a busy machine nothing else here need end one.
            tokio::task::yield_now().await;
            let childs = spawn(async { current() }).await.unwrap();
            socket.get().unwrap().write_all(&[current(), childs].map(|it| it.unwrap() as u8)).await.unwrap();
        }
    });
    let mut ask = async || {
        caller.write_u8(0).await.unwrap();
        timeout(PATIENCE, caller.read_u16()).await.unwrap().unwrap().to_be_bytes()
    };
    for (extra, expected) in [(0, 0), (1, 1), (2, 2), (0, 0), (2, 2)] {
        loops.extra.store(extra, Relaxed);
        assert_eq!(ask().await, [expected; 2]);
    }

    let ((hung, has_hung), (_release, released)) = (oneshot::channel(), std::sync::mpsc::channel::<()>());
    loops.first().spawn(async move { (hung.send(()), released.recv()) });
    has_hung.await.unwrap();
    assert_eq!(ask().await, [2; 2]);
}

#[tokio::test]
async fn a_task_that_has_moved_can_still_be_aborted() {
    let loops = Loops::start_unscaled(1);
    let (report, mut reports) = mpsc::channel(1);
    let task = loops.spawner(0).spawn(async move { while report.send(current()).await.is_ok() {} });
    assert_eq!(reports.recv().await, Some(Some(0)));
    loops.extra.store(1, Relaxed);
    while reports.recv().await.unwrap() != Some(1) {}
    task.abort();
    timeout(PATIENCE, async { while reports.recv().await.is_some() {} }).await.unwrap();
}

#[tokio::test]
async fn a_loop_rests_only_when_it_has_no_task_and_is_busy_even_without_a_core() {
    let start = Work::of_this_loop().await;
    for _ in 0..10 {
        std::thread::sleep(PERIOD);
        tokio::task::yield_now().await;
    }
    let starved = Work::of_this_loop().await;
    assert!(starved.rests == start.rests && starved.busy > 5 * PERIOD);
    let rest = async {
        while Work::of_this_loop().await.rests == start.rests {
            tokio::time::sleep(PERIOD).await;
        }
    };
    timeout(PATIENCE, rest).await.unwrap();
}

/// Each loop's busy milliseconds and rests, in every period of a second.
fn after_a_second(scaler: &mut Scaler, loops: [(u64, u64); 3]) -> usize {
    let work = |busy, rests| Work { busy, rests };
    let loops = loops.map(|(busy_ms, rests)| work(Duration::from_millis(busy_ms), rests));
    (0..50).for_each(|_| scaler.review(&loops, PERIOD));
    scaler.extra
}

#[test]
fn loops_are_added_for_a_backlog_and_not_for_being_busy_and_stay_while_they_are_needed() {
    let mut scaler = Scaler::default();
    assert_eq!(after_a_second(&mut scaler, [(19, 100), (0, 0), (0, 0)]), 0);
    assert_eq!(after_a_second(&mut scaler, [(20, 1), (12, 100), (0, 0)]), 1, "more would not help the links");
    assert_eq!(after_a_second(&mut scaler, [(5, 100), (20, 1), (20, 1)]), 2);
    assert_eq!(after_a_second(&mut scaler, [(5, 100), (12, 100), (12, 100)]), 2);
    assert_eq!([(); 2].map(|()| after_a_second(&mut scaler, [(5, 100); 3])), [1, 0]);
}

#[test]
fn a_loop_that_was_given_up_too_soon_is_kept_for_longer() {
    let mut scaler = Scaler::default();
    let kept_for = [(); 3].map(|()| {
        while scaler.extra == 0 {
            scaler.review(&[Work { busy: PERIOD, rests: 0 }; 2], PERIOD);
        }
        (1..).find(|_| after_a_second(&mut scaler, [(5, 100); 3]) == 0).unwrap()
    });
    assert_eq!(kept_for, [1, 2, 4]);
}

#[tokio::test]
async fn a_loop_that_is_behind_for_want_of_a_core_is_split() {
    let loops = Loops::start_unscaled(1);
    let _scaling = AbortOnDropHandle::new(loops.first().spawn(loops.clone().keep_scaling()));
    let _starved = AbortOnDropHandle::new(loops.first().spawn(async {
        loop {
            std::thread::sleep(PERIOD);
            tokio::task::yield_now().await;
        }
    }));
    let split = async {
        while loops.extra.load(Relaxed) == 0 {
            tokio::time::sleep(PERIOD).await;
        }
    };
    timeout(PATIENCE, split).await.unwrap();
}

#[test]
fn only_loops_that_are_busy_with_a_crowd_or_that_together_fill_a_core_are_paced() {
    let interval = |extra, busy, connections| {
        let mut scaler = Scaler::default();
        scaler.extra = extra;
        scaler.poll_interval(&[Work { busy, rests: 100 }], PERIOD, connections)
    };
    assert_eq!([0, 2].map(|extra| interval(extra, PERIOD / 5, 5000)), [Duration::ZERO; 2]);
    assert_eq!([interval(0, PERIOD, 20), interval(2, PERIOD * 4 / 5, 20)], [Duration::ZERO; 2]);
    let [alone, several] = [0, 2].map(|extra| interval(extra, PERIOD, 5000));
    assert!(Duration::ZERO < alone && alone < several);
    assert_eq!(interval(2, PERIOD, 20), several);
}

#[tokio::test]
async fn a_paced_loop_wakes_no_more_often_than_it_may_and_misses_nothing() {
    let loops = Loops::start_unscaled(0);
    let began = std::time::Instant::now();
    loops.pace.set(PERIOD);
    let polled_at =
        async || timeout(PATIENCE, loops.first().spawn(async { pace::POLLED_AT.get() })).await.unwrap().unwrap();
    for _ in 0..6 {
        let last = polled_at().await;
        while polled_at().await == last {}
    }
    assert!(began.elapsed() >= 5 * PERIOD);
}
