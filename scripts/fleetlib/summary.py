"""Sums up each phase over the whole fleet: as data, and in a few lines for people."""

import collections
import itertools
import re
import statistics
from collections.abc import Iterator

from . import latency, machine, phases, stages, tails

# What `bench` gives as the wait of a booking that failed or stayed unknown.
FOREVER_MS = 1e12
# A member's rates count only if it was in the pool for this share of the phase.
MEMBER_SHARE_MIN = 0.25
PURPOSE = re.compile(r'offered_(\w+)_total\{.*kind="([^"]+)"')


def of_run(args, start, tallies, blocks):
    """`tallies` has what each machine measured, by its place."""
    spans = list(phases.spans(args.phases))
    seconds = latency.join((tally["timeline"] for tally in tallies.values()), spans[-1].stop)

    def of_phase(number, phase, span):
        staged = latency.stages(tally["stages"][number] for tally in tallies.values())
        by_host = {args.hosts[place]: tally for place, tally in tallies.items()}
        spent = {host: tally["spent"][number] for host, tally in by_host.items()}
        waits = latency.figures(seconds[span.start : span.stop])
        return {
            "phase": phase.name,
            "offered_per_s": phase.rate,
            **waits,
            "p50_p99_ms_by_host": {host: waits_of(tally["timeline"], span) for host, tally in by_host.items()},
            "stages_ms": {name: [latency.percentile(times, each) for each in (50, 99)] for name, times in staged},
            "worst_seconds": tails.worst_seconds(waits["p99_ms_by_second"], span, start, by_host, blocks),
            "windows": tails.windows([each["windows"] for each in spent.values()], seconds),
            "races": races(tallies, span),
            "log": progress(blocks, (start + span.start) * 1000, (start + span.stop) * 1000),
            **costs(spent, phase.seconds),
        }

    return {
        "start": start,
        "phases": [of_phase(number, *each) for number, each in enumerate(zip(args.phases, spans))],
        "newcomers": sorted((each for tally in tallies.values() for each in tally["newcomers"]), key=lambda each: each["second"]),
        "blocks": blocks,
    }


def waits_of(timeline, span):
    merged = latency.merge(second["bookings_ms"] for second in timeline if second["second"] in span)
    return [latency.percentile(merged, percent) for percent in (50, 99)]


def progress(blocks, from_ms, until_ms):
    pairs = [(last, block) for last, block in itertools.pairwise(blocks) if from_ms <= block["seen"] < until_ms]
    # Rounds count from 1 in each epoch.
    skipped = lambda last, block: block["round"] - 1 - (last["round"] if last["epoch"] == block["epoch"] else 0)
    gaps = [block["time"] - last["time"] for last, block in pairs] or [0]
    return {
        "blocks": len(pairs),
        "skipped_rounds": sum(itertools.starmap(skipped, pairs)),
        "epoch_changes_at_s": [round((b["seen"] - from_ms) / 1000) for a, b in pairs if a["epoch"] != b["epoch"]],
        "gap_ms": spread(gaps),
        "dated_ahead_ms": max([0, *(block["time"] - block["seen"] for _, block in pairs)]),
        "transactions_max": max((block["transactions"] for _, block in pairs), default=0),
    }


def races(tallies, span):
    """How long each race took to answer everyone, and how evenly the machines won."""
    ends, entries, wins = collections.defaultdict(float), collections.Counter(), collections.Counter()
    for place, tally in tallies.items():
        for due, wait, result in tally["racers"]:
            if int(due) in span:
                ends[due] = max(ends[due], FOREVER_MS if result in ("failed", "unknown") else wait)
                entries[place] += 1
                wins[place] += result == "booked"
    if not ends:
        return None
    odds = wins.total() / entries.total()
    squares = sum((wins[place] - odds * count) ** 2 / count for place, count in entries.items())
    return {
        "at_s": [round(due - span.start) for due in sorted(ends)],
        "ended_ms": [ends[due] for due in sorted(ends)],
        "entries": entries.total(),
        "wins": wins.total(),
        # Pearson's chi-squared for each degree of freedom, which is near 1 if winners are drawn by lot.
        "unevenness": squares / max(odds * (1 - odds) * (len(entries) - 1), 1e-9),
        "by_place": {place: [wins[place], count] for place, count in entries.items()},
    }


def spread(values):
    return [statistics.median(values), max(values)] if values else [0, 0]


def by_purpose(counters, seconds, unit="bytes"):
    purposes = collections.Counter()
    for name, count in counters.items():
        if (match := PURPOSE.match(name)) and match[1] == unit:
            purposes[match[2]] += count / seconds
    return dict(purposes.most_common())


def costs(spent, seconds):
    """`spent` has what each host's meter counted in the phase."""
    machines = spent.values()
    totals = {role: latency.add_up(each["totals"][role] for each in machines) for role in ("members", "others")}
    both = latency.add_up(totals.values())
    members = {name: member for each in machines for name, member in each["members"].items()}
    members = {name: member for name, member in members.items() if member["seconds"] >= seconds * MEMBER_SHARE_MIN}
    rates = lambda counter: {name: member[counter] / member["seconds"] for name, member in members.items()}
    sent = rates("sent_bytes_total")
    largest = max(sent, key=sent.get, default=None)
    cores = {role: total["cpu_seconds_total"] / seconds for role, total in totals.items()}
    roles = ("members", "others", "load")
    resident = {role: [mb for each in machines for mb in each["resident_mb"][role]] for role in roles}
    peers, hosts = collections.defaultdict(list), collections.defaultdict(list)
    for each in machines:
        work = ["members"] * bool(each["members_here"]) + ["load"] * bool(each["resident_mb"]["load"])
        hosts[" and ".join(work) or "neither members nor load"].append(each["machine"])
        for role, time in each["times"]:
            peers[role].append({name: count / time["seconds"] for name, count in time.items() if name != "seconds"})
    return {
        "trace": stages.figures(both),
        "machines_by_role": {role: {"count": len(each), "spreads": tails.spreads(each)} for role, each in sorted(hosts.items())},
        "peers_by_role": {role: {"count": len(each), "spreads": tails.spreads(each)} for role, each in sorted(peers.items())},
        "hosts": {host: each["machine"] | {"members": each["members_here"]} for host, each in spent.items()},
        "sent_bytes_per_s": both["sent_bytes_total"] / seconds,
        "bytes_per_s_by_purpose": by_purpose(both, seconds),
        "messages_per_s_by_purpose": by_purpose(both, seconds, "messages"),
        "member_sent_bytes_per_s": spread(list(sent.values())),
        "member_received_bytes_per_s": spread(list(rates("received_bytes_total").values())),
        "largest_sender": largest and [largest, by_purpose(members[largest], members[largest]["seconds"])],
        "cores": cores | {"load": sum(each["load_cpu_seconds"] for each in machines) / seconds},
        "busy": dict(sorted(((host, machine.busy(each["machine"])) for host, each in spent.items()), key=lambda pair: -pair[1])),
        "processes": {role: len(resident[role]) for role in roles},
        "resident_mb": {role: spread(resident[role]) for role in roles},
        "peers_mb": [sum(each["peers_mb"][end] for each in machines) for end in (0, 1)],
        "free_mb_min": min(each["free_mb"] for each in machines),
        "silent_peers": [name for each in machines for name in each["silent"]],
        "totals": totals,
    }


def ms(*waits):
    return "/".join("never" if wait >= FOREVER_MS else f"{wait:.0f}" for wait in waits)


def listing(pairs):
    return ", ".join(f"{name} {value}" for name, value in pairs) or "none"


def worst_lines(phase):
    first = phase["windows"][0]["seconds"][0]
    for worst in phase["worst_seconds"]:
        (busiest, shares), (host, slow) = worst["busiest"], worst["most_slow"]
        yield (
            f"worst     second {worst['second']}: {worst['slow_requests']} requests on {worst['slow_machines']} machines, {slow} of them "
            f"on {host}, waited {ms(worst['p99_ms'])} ms or more. Blocks {worst['heights']} had gaps of up to {worst['block_gap_ms']} ms. "
            f"Machines were {tails.shown('user', *worst['busy'])} busy, and {shares['stolen']:.0%} of the busiest, {busiest}, was stolen"
        )
    if len(phase["windows"]) > 1 and (window := max(phase["windows"], key=lambda each: each["p99_ms"]))["trace"]:
        yield (
            f"worst     from second {window['seconds'][0] - first} to {window['seconds'][1] - first}, mean ms in the slowest 1%: "
            f"{stages.listing(window['trace']['slowest_ms'])}. Gates' closings: {stages.closings_text(window['trace'])}"
        )


def window_lines(phase: dict) -> Iterator[str]:
    """A line for every 10 s."""
    row = lambda *cells: "".join(f"{cell:>10}" for cell in cells)
    yield row("second", "commits/s", "p50 ms", "p99 ms", "no answer", "shakes/s", "lost", "back")
    for window in phase["windows"]:
        (first, stop), results = window["seconds"], window["results"]
        rates = (f"{count / (stop - first):,.0f}" for count in (window["committed"], window["counts"].get("handshakes_total", 0)))
        waits, unanswered = (ms(window[name]) for name in ("p50_ms", "p99_ms")), results["failed"] + results["unknown"]
        yield row(first - phase["windows"][0]["seconds"][0], next(rates), *waits, unanswered, next(rates), *map(window.get, latency.GATEWAYS))


def newcomer_text(newcomer: dict) -> str:
    how = newcomer.get("trouble") or "{name} served {shards} shards after {served_after_s} s".format(**newcomer)
    return f"== newcomer at second {newcomer['second']}: {how}"


def phase_lines(phase):
    seconds, log, totals = phase["seconds"], phase["log"], phase["totals"]
    committed_per_s = phase["committed"] / seconds
    kb = lambda values: "/".join(f"{value / 1000:,.0f}" for value in values)
    megabytes = lambda rates: listing((name, f"{rate / 1e6:.2f}") for name, rate in rates if rate)
    rate = lambda counter: f"{sum(total[counter] for total in totals.values()) / seconds:,.0f}"
    step = -(-seconds // 20)
    p99s = [max(phase["p99_ms_by_second"][first : first + step]) for first in range(0, seconds, step)]
    threads = {name.removesuffix("_seconds_total"): count for name, count in totals["members"].items() if name.endswith("_seconds_total")}

    yield (
        f"== {phase['phase']}: offered {phase['offered_per_s']:,.0f}/s, committed {committed_per_s:,.0f}/s, "
        f"p50 {ms(phase['p50_ms'])} ms, p99 {ms(phase['p99_ms'])} ms, in the worst 10 s {ms(phase['worst_10s_p99_ms'])} ms"
    )
    yield f"results   {listing(phase['results'].most_common())}"
    yield f"p99       of the worst second in each {step} s: {' '.join(map(ms, p99s))}"
    if len(phase["windows"]) > 1:
        yield from window_lines(phase)
    # Only the client library tells its stages, so freight has none.
    if any(map(any, phase["stages_ms"].values())):
        yield f"stages    p50/p99 ms: {listing((name, ms(*waits)) for name, waits in phase['stages_ms'].items())}"
    yield from stages.lines(phase["trace"])
    yield from worst_lines(phase)
    if race := phase["races"]:
        yield (
            f"races     at {ms(*race['at_s'])} s ended after {ms(*race['ended_ms'])} ms; {race['wins']} wins in {race['entries']} entries, "
            f"unevenness among machines {race['unevenness']:.1f} (1 by chance)"
        )
    yield (
        f"log       {log['blocks']} blocks, {log['skipped_rounds']} rounds skipped, median/longest gap {ms(*log['gap_ms'])} ms, "
        f"dated up to {ms(log['dated_ahead_ms'])} ms ahead, largest block {log['transactions_max']}, new epochs at {log['epoch_changes_at_s']} s"
    )
    yield (
        f"sent      {phase['sent_bytes_per_s'] / 1e6:,.1f} MB/s, {kb([phase['sent_bytes_per_s'] / max(committed_per_s, 1)])} KB "
        f"a commit. Offered, in MB/s: {megabytes(phase['bytes_per_s_by_purpose'].items())}"
    )
    if phase["largest_sender"]:
        name, purposes = phase["largest_sender"]
        yield (
            f"members   honest median/largest, KB/s: sent {kb(phase['member_sent_bytes_per_s'])}, received "
            f"{kb(phase['member_received_bytes_per_s'])}. {name} sent most, in MB/s: {megabytes(list(purposes.items())[:3])}"
        )
    yield (
        f"links     a second: {rate('handshakes_total')} handshakes, {rate('sent_messages_total')} messages sent, "
        f"{rate('unsent_messages_total')} unsent, {rate('refused_messages_total')} refused. By purpose: "
        f"{listing((name, f'{count:,.0f}') for name, count in phase['messages_per_s_by_purpose'].items() if count >= 1)}"
    )
    cores = ((f"{phase['processes'][role]} {role}", f"{cores:.1f}") for role, cores in phase["cores"].items())
    yield (
        f"cores     {listing(cores)}. Members' threads were busy for: "
        f"{listing((name, f'{count / seconds:.1f}') for name, count in threads.items() if not name.startswith(('cpu', 'duty')))}"
    )
    if rounds := totals["members"]["duty_rounds_total"]:
        duties = ((name.removeprefix("duty_"), ms(1000 * count / rounds)) for name, count in threads.items() if name.startswith("duty"))
        yield f"seats     mean ms: {listing(duties)}; {totals['members']['duty_foreseen_total'] / rounds:.0%} of blocks begun before their proposals"
    busiest = ((host, f"{busy:.0%} with {phase['hosts'][host]['members']} members") for host, busy in list(phase["busy"].items())[:4])
    yield f"machines  median {statistics.median(phase['busy'].values()):.0%} busy, busiest {listing(busiest)}"
    for role, each in phase["machines_by_role"].items():
        yield f"time      {each['count']} machines with {role}, median/90%/worst: {tails.spreads_text(each['spreads'])}"
    for role, each in phase["peers_by_role"].items():
        yield f"time      {each['count']} {role}: {tails.spreads_text(each['spreads'])}"
    yield (
        f"memory    median/largest MB: {listing((role, ms(*mb)) for role, mb in phase['resident_mb'].items())}. All peers "
        f"{phase['peers_mb'][0]:,.0f} to {phase['peers_mb'][1]:,.0f}, least free on a machine {phase['free_mb_min']:,.0f}"
    )
    if silent := phase["silent_peers"]:
        yield f"SILENT    {len(silent)} peers did not answer at the end, such as {' '.join(silent[:5])}"


def text(result):
    return "\n".join([line for phase in result["phases"] for line in phase_lines(phase)] + list(map(newcomer_text, result["newcomers"])))


def verdict_text(verdict):
    outcome = "passed" if verdict["ok"] else "INCOMPLETE" if verdict["troubles"] else "FAILED"
    counts = f"{verdict['ops']:,} operations, {verdict['committed']:,} commits and {verdict['reads']:,} reads"
    lines = [f"== check of every phase: {outcome}, with {verdict['violations']} violations in {counts}"]
    if verdict["troubles"]:
        lines += [f"{len(verdict['troubles'])} machines were left out:", *verdict["troubles"][:10]]
        lines += [] if verdict["ok"] else ["Where a history is missing, reads of its writes count as violations."]
    return "\n".join(lines + verdict["complaints"] + verdict["told"])
