"""The Python package, as pip installed it, against a real federation."""

import doctest
import os
import pickle
import signal
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import harborline
import pytest
from conftest import Federation, running


@pytest.fixture(scope="module")
def brokers(federation):
    return [harborline.connect(federation.folder / peer["name"]) for peer in federation.peers]


@pytest.fixture
def day(dock):
    return f"dock/{dock}/2027-01-04/"


def test_the_readme_is_true(federation, monkeypatch):
    monkeypatch.chdir(federation.folder.parent)
    readme = Path(__file__).parents[1] / "clients/python/README.md"
    results = doctest.testfile(str(readme), module_relative=False)
    assert results.attempted and not results.failed


def test_a_relative_folder_outlasts_a_change_of_directory(federation, day, monkeypatch, tmp_path):
    monkeypatch.chdir(federation.folder)
    broker = harborline.connect("p0")
    monkeypatch.chdir(tmp_path)
    broker.transact(lambda tx: tx.put(day + "0800", "L1"))
    assert broker.get(day + "0800").text == "L1"
    assert not list(tmp_path.iterdir())


def test_the_readmes_trailer_is_never_oversold(brokers, dock):
    readme = (Path(__file__).parents[1] / "clients/python/README.md").read_text()
    [source] = [each.source for each in doctest.DocTestParser().get_examples(readme) if "def load_pallets" in each.source]
    names = {"harborline": harborline}
    exec(source.replace("T7", dock), names)
    for _ in range(8):
        with suppress(ValueError):
            brokers[0].transact(names["load_pallets"])
    assert brokers[0].get(f"trailer/{dock}/free").text == "2"


def test_the_types_are_complete_and_match_the_rust(tmp_path):
    for check in ["mypy --strict --package harborline", "mypy.stubtest harborline._core"]:
        subprocess.run([sys.executable, "-m", *check.split()], cwd=tmp_path, check=True)


def test_a_fork_does_not_keep_the_gateways_header_file_locked(federation, dock):
    script = f"""if True:
        import fcntl, harborline, os, signal, threading, time
        broker = harborline.connect("p3")
        def tick():
            while True:
                broker.transact(lambda tx: tx.put("dock/{dock}/tick", ""))
        threading.Thread(target=tick, daemon=True).start()
        def is_locked():
            with open("p3/data/gateway.header") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    return True
        for forks in range(1, 21):
            # This only picks the moment: one when the client is storing a header.
            began = time.time()
            while not is_locked() and time.time() < began + 2:
                time.sleep(0.0001)
            if not (child := os.fork()):
                time.sleep(60)
                os._exit(0)
            held = all(time.sleep(0.1) or is_locked() for _ in range(30))
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
            if held:
                print(f"the child of fork {{forks}} held the lock for as long as it lived", flush=True)
                break
        os._exit(0)
    """
    assert subprocess.check_output([sys.executable, "-c", script], cwd=federation.folder, text=True, timeout=200) == ""


def test_a_damaged_header_file_is_made_again_and_no_height_goes_back(federation, brokers, tmp_path):
    peer, file, shown = federation.folder / "p3", tmp_path / "header", brokers[3].height()
    secret = bytes.fromhex(tomllib.loads((peer / "secrets.toml").read_text())["identity"])
    file.write_bytes(b"torn" * 3000)
    assert harborline.Broker((peer / "genesis").read_bytes(), secret, header_file=file).height() >= shown
    assert not file.read_bytes().startswith(b"torn")


@contextmanager
def busy(broker):
    """Writes in every block, to every shard of a federation that has two."""
    ended = threading.Event()

    def clerk(number):
        while not ended.is_set():
            with suppress(harborline.HarborlineError):
                broker.transact(lambda tx: [tx.put(f"dock/busy-{nth % 8}/{number}-{nth}", "x") for nth in range(32)])

    clerks = [threading.Thread(target=clerk, args=[number]) for number in range(4)]
    [each.start() for each in clerks]
    try:
        yield
    finally:
        ended.set()
        [each.join() for each in clerks]


def test_a_watch_that_is_polled_through_a_quiet_spell_hears_the_next_change(tmp_path):
    with running("dev", "--dir", tmp_path, "--shards", "2") as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        ann, bob, cat = (harborline.connect(tmp_path / name) for name in ["p0", "p1", "p2"])
        watch = bob.watch("dock/quiet/")

        def poll():
            with suppress(TimeoutError):
                return watch.next(timeout=1)

        with busy(cat):
            while bob.height() < watch.height + 300:
                assert poll() is None
            booked = ann.book("dock/quiet/0800", "L1")
            assert any(poll() for _ in range(60)), f"a minute after {booked}, it is still at {watch.height}"


def test_a_watch_and_a_feed_go_on_after_a_recovery_only_from_a_place_that_it_kept(tmp_path):
    @contextmanager
    def started():
        with running("dev", "--dir", tmp_path, "--peers", "2", "--shards", "2") as dev:
            assert any(line.startswith("ready") for line in dev.stdout)
            yield harborline.connect(tmp_path / "p0")

    with started() as ann:
        watch = ann.watch("dock/day/")
        ann.book("dock/day/0800", "L1")
        height = watch.next(timeout=60).height
        assert watch.height == height
        # A watch can hear of a block that its peers have yet to store.
        for nth in range(3):
            ann.book(f"dock/tick/{nth}", "tock")
    Federation(tmp_path).run("dev", "recover")
    with started() as ann:
        listing = ann.list("dock/day/")
        ann.book("dock/day/0900", "L2")
        for after in [watch.place, listing.place]:
            assert [row.text for row in ann.watch("dock/day/", after=after).next(timeout=60)] == ["L2"]
        for after in [height, f"{height}@0123456789abcdef"]:
            for follower in [ann.watch("dock/day/", after=after), ann.freight.changes(after=after)]:
                with pytest.raises(harborline.Invalid, match="Read afresh"):
                    follower.next(timeout=60)
                assert follower.place == str(after)


def test_one_of_many_threads_wins_a_slot_and_the_rest_learn_who(brokers, day):
    def book(number):
        try:
            return brokers[number % 4].book(day + "0800", f"load {number}")
        except harborline.Taken as taken:
            return taken

    with ThreadPoolExecutor(12) as threads:
        results = list(threads.map(book, range(12)))
    [winner] = [number for number, result in enumerate(results) if isinstance(result, harborline.Booking)]
    won = results.pop(winner)
    row = harborline.Row(day + "0800", won.value, f"b{winner % 4}", won.receipt.height)
    assert [(taken.saved, taken.holders) for taken in results] == [(False, (row,))] * 11
    assert pickle.loads(pickle.dumps(results[0])).holders == (row,)


def test_a_transaction_runs_again_after_a_conflict_and_on_its_callers_thread(brokers, day):
    ann, bob, *_ = brokers
    seen = []

    def count_rows(tx):
        rows = tx.list(day)
        if not seen:
            bob.book(day + "0800", b"\xff\x00")
        seen.append((rows, threading.current_thread(), tx))
        tx.put(day + "count", str(len(rows)))
        return len(rows)

    done = ann.transact(count_rows)
    assert (done.value, seen[0][0], seen[-1][0]) == (1, {}, {day + "0800": b"\xff\x00"})
    assert {thread for _, thread, _ in seen} == {threading.current_thread()}
    assert bob.get(day + "count", min_height=done.receipt.height).text == "1"
    with pytest.raises(harborline.Invalid, match="has ended"):
        seen[0][2].put(day + "late", "lost")


def test_a_body_that_raises_saves_nothing(brokers, day):
    def fail(tx):
        tx.put(day + "0800", "half done")
        raise KeyError("mine")

    with pytest.raises(KeyError, match="mine"):
        brokers[0].transact(fail)
    later = brokers[0].book(day + "0900", "L1", also={day + "note": "with it"})
    assert [row.key for row in brokers[0].list(day)] == [*later.keys, day + "note"]


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_body_that_would_never_run_is_not_called_done(brokers, day):
    async def later(tx):
        tx.put(day + "0800", "L1")

    def lazily(tx):
        yield tx.put(day + "0800", "L1")

    async def later_and_lazily(tx):
        yield tx.put(day + "0800", "L1")

    bodies = [later, lazily, later_and_lazily]
    wrapped = [lambda tx, body=body: body(tx) for body in bodies]
    for body in [*bodies, *wrapped, lambda tx: (tx.put(day + hour, "L1") for hour in ["0800"])]:
        with pytest.raises(TypeError, match="async or yield"):
            brokers[0].transact(body)


def test_what_a_body_raises_under_a_key_is_final(brokers, day):
    ann, bob, *_ = brokers
    booking = bob.book(day + "0800", "L2")

    def claim(tx):
        if tx.get(day + "0800"):
            raise KeyError("for Acme Foods")
        tx.put(day + "0800", "L1")

    ann.get(day + "0800", min_height=booking.receipt.height)
    with pytest.raises(KeyError, match="Acme"):
        ann.transact(claim, request_key=day)
    bob.release(booking)
    assert ann.get(day + "0800", min_height=bob.height()) is None
    with pytest.raises(harborline.Refused, match=r"raised KeyError\. That is the answer that this request key first got, [a-z ]+\. To ask again, use a new request key\.$"):
        ann.transact(claim, request_key=day)


def test_a_saved_request_is_not_disowned_when_no_peer_answers(federation, dock, day):
    federation.add_facility("b1", dock)
    calls = [
        lambda broker: broker.book(day + "0800", "L1", request_key=day),
        lambda broker: broker.freight.book(dock, "2100-01-04T08:00:00-06:00", 60, "L1", request_key=dock),
    ]
    for call in calls:
        call(harborline.connect(federation.folder / "p0"))
    hasty = harborline.connect(federation.folder / "p0", patience=2)
    with federation.pausing(0, 1, 2, 3):
        for call in calls:
            with pytest.raises(harborline.Undecided, match="same request key") as raised:
                call(hasty)
            assert (raised.value.saved, raised.value.ticket) == (None, None)


def test_a_repeat_says_whether_its_booking_still_stands(brokers, day):
    ann, bob, *_ = brokers
    first, again = (ann.book(day + "0800", "L1", request_key=day) for _ in range(2))
    assert (first.stands, again.stands) == (True, True)
    ann.release(first)
    assert ann.book(day + "0800", "L1", request_key=day).stands is False
    bob.book(day + "0800", "L1")
    assert ann.book(day + "0800", "L1", request_key=day).stands is False


def test_a_booking_is_made_once_and_stands_if_it_cannot_move(brokers, day):
    ann, bob, *_ = brokers
    first, again = (ann.book(day + "0800", "L1", or_else=[day + "0830"], request_key=day) for _ in range(2))
    assert (again.keys, again.receipt.height, again.receipt.repeat) == (first.keys, first.receipt.height, True)
    bob.book(day + "0900", "L2")
    with pytest.raises(harborline.Taken, match="b1 has"):
        ann.move(first, day + "0900")
    assert (ann.release(first), ann.release(first), ann.get(day + "0800")) == (True, False, None)
    with pytest.raises(harborline.NotFound, match="no longer has"):
        ann.move(first, day + "1000")


def test_asking_again_for_ones_own_booking_returns_it(brokers, day):
    first, again = (brokers[0].book(day + "0800", "L1", or_else=[day + "0830"]) for _ in range(2))
    assert (again.keys, again.receipt.height, again.receipt.repeat) == (first.keys, first.receipt.height, True)
    with pytest.raises(harborline.Taken, match="your own broker"):
        brokers[0].book(day + "0800", "L2")


def test_a_watch_times_out_is_interrupted_and_resumes_without_a_gap(brokers, day):
    ann, bob, *_ = brokers
    watch = bob.watch(day)
    with pytest.raises(TimeoutError):
        watch.next(timeout=0.3)
    # Python leaves Ctrl-C ignored if it was started so, as a shell's background jobs are.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
        next(watch)
    booking = ann.book(day + "0800", "L1")
    assert [row.text for row in next(watch)] == ["L1"]
    ann.release(booking)
    assert [(row.writer, row.value) for row in next(ann.watch(day, after=watch.height))] == [("b0", None)]


@pytest.mark.parametrize("kind", ["watch", "feed", "stored feed"])
def test_a_signal_that_comes_with_a_change_does_not_lose_it(request, federation, brokers, kind):
    ann, facility, ended = brokers[0], f"signalled {kind}".replace(" ", "-"), threading.Event()
    federation.add_facility("b1", facility)
    place, heard = ann.place(), []
    follower = ann.watch("@b0/signalled/", after=place) if kind == "watch" else ann.freight.changes(after=place)

    def interrupt(_, frame):
        if frame.f_code is type(follower).next.__code__:
            raise InterruptedError

    def keep_signalling():
        while not ended.wait(0.002):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    def hear(timeout):
        changes = follower.next(timeout)
        heard.extend(each.key.split("/")[-1] if kind == "watch" else each.appointment.id for each in changes)

    def book(load):
        if kind == "watch":
            federation.run("put", f"@b0/signalled/{load}", load)
            return load
        return federation.book("b0", facility, "2100-01-04T08:00:00-06:00", load)

    request.addfinalizer(partial(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, interrupt)))
    with ThreadPoolExecutor() as threads:
        threads.submit(keep_signalling)
        first = threads.submit(book, "L1")
        first.add_done_callback(lambda _: threading.Timer(1, ended.set).start())
        while not ended.is_set():
            with suppress(InterruptedError, TimeoutError):
                hear(1)
    if kind == "stored feed":
        follower = ann.freight.changes(after=follower.place)
    second = book("L2")
    while second not in heard:
        hear(60)
    assert heard.count(first.result()) == 1


def test_a_repeat_is_known_whatever_the_order_of_what_it_also_writes(federation, brokers, day):
    also = {day + "seal": "7", day + "driver": "Sam"}
    first = brokers[0].book(day + "0800", "L1", also=also, request_key=day)
    again = brokers[0].book(day + "0800", "L1", also=dict(reversed(also.items())), request_key=day)
    assert (again.receipt.height, again.receipt.repeat) == (first.receipt.height, True)
    body = {"any_of": [[day + "0800"]], "value": "L1", "also": also}
    assert federation.ask("b0", "POST /v1/bookings", body, {"Idempotency-Key": day})["repeat"]
    with pytest.raises(harborline.Invalid, match="different request"):
        brokers[0].book(day + "0800", "L2", also=also, request_key=day)


def test_refusals_have_their_own_classes(brokers, day):
    ann = brokers[0]
    with pytest.raises(harborline.Denied, match="@b1/notes/a"):
        ann.transact(lambda tx: tx.put("@b1/notes/a", "mine"))
    for key, value in [("no-folder", "L1"), (day + "0800", "x" * 20_000)]:
        with pytest.raises(harborline.Invalid):
            ann.book(key, value)
    with pytest.raises(ValueError) as mistyped:
        ann.outcome("7")
    assert not isinstance(mistyped.value, harborline.NotSaved)


def test_a_stuck_log_leaves_a_write_undecided_until_it_moves(federation, brokers, day):
    hasty = harborline.connect(federation.folder / "p0", patience=8)
    paused = federation.pausing(1, 2, 3)

    def write_as_the_log_stops(tx):
        tx.get(day + "0800")
        paused.__enter__()
        tx.put(day + "0800", "L1")

    try:
        with pytest.raises(harborline.Undecided) as undecided:
            hasty.transact(write_as_the_log_stops)
        assert undecided.value.saved is None
        with pytest.raises(harborline.Undecided):
            hasty.outcome(undecided.value.ticket)
    finally:
        paused.__exit__(None, None, None)
    while True:
        try:
            saved_at = brokers[1].outcome(undecided.value.ticket).height
            break
        except harborline.NotSaved:
            saved_at = None
            break
        except harborline.Undecided:
            brokers[1].transact(lambda tx: tx.put(day + "tick", ""))
    row = brokers[1].get(day + "0800")
    assert (row and row.written_at) == saved_at


def test_a_forked_child_is_told_to_connect_again(federation, day):
    script = f"""if True:
        import harborline, os
        parent = harborline.connect("p0")
        parent.height()
        if os.fork():
            exit(os.wait()[1] != 0)
        try:
            parent.height()
        except RuntimeError:
            print(harborline.connect("p0").book("{day}0800", "L1").keys[0], flush=True)
        os._exit(0)
    """
    assert subprocess.check_output([sys.executable, "-c", script], cwd=federation.folder, text=True) == f"{day}0800\n"


def test_lying_peers_are_not_believed(tmp_path, day):
    with running("dev", "--dir", tmp_path, "--peers", "8", "--liars", "13") as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        readers = [harborline.connect(tmp_path / f"p{number}") for number in range(8)]
        writer = harborline.connect(tmp_path / "p0")
        for load in ["L1", "L2", "L3"]:
            height = writer.transact(lambda tx: tx.put(day + "0800", load)).receipt.height
            for reader in readers:
                assert reader.get(day + "0800", min_height=height).text == load
                assert [row.text for row in reader.list(day)] == [load]


def test_a_ticket_from_before_a_recovery_is_settled(tmp_path):
    federation = Federation(tmp_path)
    with running("dev", "--dir", tmp_path, "--peers", "5") as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        booked = federation.ask("b0", "POST /v1/bookings", {"any_of": [["dock/D/day/0800"]], "value": "L1"})
        for broker in ["b0", "b1", "b2"]:
            federation.run("get", "dock/D/day/0800", "--min-height", str(booked["height"]), "--broker", broker)
    federation.run("dev", "recover", "--drop-peer", "p3,p4")
    with running("dev", "--dir", tmp_path) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        assert "Saved" in federation.run("outcome", booked["ticket"])
        assert harborline.connect(tmp_path / "p0", patience=10).outcome(booked["ticket"]).height == booked["height"]


def test_a_read_gives_its_blocks_date_and_a_fresh_one_fails_in_a_stall(federation, dock, day):
    broker = harborline.connect(federation.folder / "p0", patience=8)
    federation.add_facility("b0", dock)
    height = broker.book(day + "0800", "L1").receipt.height
    rows = broker.list(day, min_height=height, fresh=True)
    assert rows.height >= height
    assert round(rows.block_time.timestamp() * 1000) == federation.ask("b0", f"GET /v1/blocks/{rows.height}")["time"]
    # This goes through a gateway, so only a proof can tell the broker of its block.
    federation.add_facility("b0", dock + "-2")
    assert broker.freight.at_least(height, fresh=True).facility(dock).block_time > rows.block_time
    with federation.pausing(2, 3):
        assert broker.get(day + "0800", min_height=height).block_time >= rows.block_time
        assert broker.get_all([day + "0900"], min_height=height).block_time >= rows.block_time
        assert broker.freight.at_least(height).facilities().block_time >= rows.block_time
        for read in [partial(broker.get, day + "0800", min_height=height, fresh=True), broker.freight.at_least(height, fresh=True).facilities]:
            with pytest.raises(harborline.HarborlineError):
                read()
