"""The modes of scripts/gateways. Each lays out a scene, and returns the function that sums the scene up afterwards."""

import argparse
import itertools
import os
import subprocess
import time
from collections.abc import Callable

from . import Trouble
from .census import Census, disk_megabytes, ratio
from .rig import Figures
from .scene import SERVED, Scene, percentiles, waits

Summary = Callable[[], Figures]

# Waits must be normal this long after an overload or a stall.
RECOVERY_SECONDS = 5
# The load before and after an overload, as a share of capacity.
USUAL_SHARE = 0.5
COLD_GATEWAYS_MAX = 50
COLD_ROUNDS = 4
SECONDS_BETWEEN_A_CLIENTS_BOOKINGS = 5


def warm_up(scene: Scene, ops: list[Figures], brokers: list[int], end: float) -> int:
    """Deals the first requests out in turn, and returns how many gateways that still leaves cold at `end`."""
    early = [op for op in ops if op["at_ms"] < end * 1000]
    for op, broker in zip(early, scene.random.sample(brokers, len(brokers))):
        op["broker"] = broker
    return max(len(brokers) - len(early), 0)


def spans(args: argparse.Namespace) -> list[float]:
    """When the usual load is first measured, the trouble starts, it ends, waits must be normal, and the load ends."""
    lengths = [args.warm_up, args.usual_seconds, args.seconds, RECOVERY_SECONDS, args.usual_seconds]
    return list(itertools.accumulate(lengths))


def calm_until(usual: float, start: float) -> float:
    """The last of the usual load is not measured, since the trouble that follows may catch those requests."""
    return usual + 0.6 * (start - usual)


def steady(scene: Scene, args: argparse.Namespace, rate: float) -> Summary:
    start, end = args.warm_up, args.warm_up + args.seconds
    ops = scene.offer(rate, 0, end + 1)
    unwarmed = warm_up(scene, ops, scene.brokers, start)
    scene.count_at(start, end)
    if args.meanwhile:
        environment = os.environ | {"HARBORLINE_DIR": str(scene.rig.federation)}
        scene.at(start, lambda: subprocess.run(args.meanwhile, shell=True, env=environment, check=True))

    def summary() -> Figures:
        spent, booked = scene.spent(start, end), scene.booked_per_s(ops, start, end)
        return {
            "booked_per_s": booked,
            **waits(scene.due(ops, start, end)),
            "unwarmed_gateways": unwarmed,
            **spent.totals(),
            "roles": spent.by_role(),
            "each_appointment": spent.each(booked),
            "each_block": spent.each(spent.blocks_per_s),
        }

    return summary


def cold(scene: Scene, args: argparse.Namespace) -> Summary:
    unused = sorted(set(scene.brokers) - set(scene.owners))
    brokers = scene.random.sample(unused, min(len(unused), COLD_GATEWAYS_MAX))
    period = args.seconds / COLD_ROUNDS
    starts = [turn * period for turn in range(COLD_ROUNDS)] + ([args.seconds + args.idle] if args.idle else [])
    rounds = []
    for start in starts:
        # Each round has new facilities, so a warm gateway has not seen the plan either. Spare requests are dropped.
        ops = scene.offer(3 * COLD_GATEWAYS_MAX, 0, 1)
        del scene.ops[len(scene.ops) - len(ops) + len(brokers) :], ops[len(brokers) :]
        for place, (op, broker) in enumerate(zip(ops, brokers)):
            op.update(broker=broker, at_ms=round(1000 * (start + period * place / len(brokers))))
        rounds.append(ops)

    def summary() -> Figures:
        first, warm = waits(scene.due(rounds[-1 if args.idle else 0])), waits(scene.due(rounds[COLD_ROUNDS - 1]))
        against = {f"{name}_against_warm": ratio(first[f"{name}_ms"], warm[f"{name}_ms"]) for name in ("p50", "p99")}
        return against | {"cold": first, "warm": warm}

    return summary


def overload(scene: Scene, args: argparse.Namespace, capacity: float) -> Summary:
    usual, start, end, recovered, last = spans(args)
    ops, middle = scene.offer(USUAL_SHARE * capacity, 0, last), (start + end) / 2
    warm_up(scene, ops, scene.brokers, usual)
    ops += scene.offer((args.times - USUAL_SHARE) * capacity, start, end)
    scene.count_at(start, middle, end)

    def megabytes_by_role(census: Census) -> Figures:
        members = sum(census.megabytes.get(pid, 0) for pid in census.members())
        return {"members": round(members), "others": round(sum(census.megabytes.values()) - members)}

    def summary() -> Figures:
        spent = scene.spent(start, end)
        booked, during = scene.booked_per_s(ops, start, end), scene.due(ops, start, end)
        # The driver repeats a refused call once its Retry-After has passed, so a refusal is a request's first answer.
        admitted = [each for each in during if each["result"] in SERVED and len(each["attempts"]) == 1]
        refused = [each for each in during if each["result"] not in SERVED or len(each["attempts"]) > 1]
        refusals_ms = [(each["attempts"][0]["end_us"] - each["due_us"]) / 1000 for each in refused if each["attempts"]]
        lateness_ms = [(each["attempts"][0]["start_us"] - each["due_us"]) / 1000 for each in during if each["attempts"]]
        return {
            "booked_per_s": booked,
            "booked_against_capacity": ratio(booked, capacity),
            "results": waits(during)["results"],
            "served_at_first_call": waits(admitted),
            "served_when_repeated": waits([each for each in refused if each["result"] in SERVED]),
            "repeated_calls": sum(len(each["attempts"][1:]) for each in refused),
            "refusals": {"count": len(refused)} | percentiles(refusals_ms),
            # A late driver offers the surge later and lower than the trace has it, and its lateness is in every wait.
            "driver_lateness": percentiles(lateness_ms),
            "mb_at_start_middle_end": [round(sum(each.megabytes.values())) for each in scene.censuses.values()],
            "mb_by_role_at_start_middle_end": [megabytes_by_role(each) for each in scene.censuses.values()],
            "before": waits(scene.due(ops, usual, calm_until(usual, start))),
            "after": waits(scene.due(ops, recovered)),
            "during": spent.totals() | spent.traffic() | spent.by_kind(),
        }

    return summary


def stall(scene: Scene, args: argparse.Namespace, rate: float) -> Summary:
    usual, start, end, recovered, last = spans(args)
    ops = scene.offer(rate, 0, last)
    warm_up(scene, ops, scene.brokers, usual)
    # Counting takes time, so it keeps clear of the moments at which members are paused and resumed.
    ahead, early, late = calm_until(usual, start), start + args.seconds * 0.1, end - args.seconds * 0.2
    scene.count_at(usual, ahead, early, late)
    moments: list[float] = []
    scene.at(start, lambda: scene.pause(scene.censuses[ahead].members()[::2]))
    scene.at(end, scene.resume)
    for second in start, end:
        scene.at(second, lambda: moments.append(time.monotonic()))

    def summary() -> Figures:
        # Both spans count the same peers: those that were not paused.
        for pid in scene.censuses[ahead].members()[::2]:
            del scene.censuses[ahead].readings[pid]
        before, during = scene.spent(usual, ahead), scene.spent(early, late)
        usual_traffic = before.traffic()
        return {
            "paused_seconds": round(moments[1] - moments[0], 1),
            "traffic_against_before": {name: ratio(now, usual_traffic[name]) for name, now in during.traffic().items()},
            "before": waits(scene.due(ops, usual, ahead)),
            "after": waits(scene.due(ops, recovered)),
            "results": waits(scene.due(ops, start, end))["results"],
            "each_second_before": before.totals() | before.traffic() | before.by_kind(),
            "each_second_during": during.totals() | during.traffic() | during.by_kind(),
        }

    return summary


def flood(scene: Scene, args: argparse.Namespace, rate: float, flood_rate: float) -> Summary:
    usual, start, end, _, _ = spans(args)
    *others, flooder = scene.brokers
    if not others:
        raise Trouble("a flood needs two honest brokers")
    ops, flooding = scene.offer(rate, 0, end, others), scene.offer(flood_rate, start, end, [flooder])
    warm_up(scene, ops, others, usual)
    disks: list[tuple[float, list[float]]] = []
    for second in usual, start, end:
        scene.at(second, lambda: disks.append((time.monotonic(), [disk_megabytes(peer) for peer in scene.peers])))
    scene.count_at(start, end)

    def growth(span: int) -> Figures:
        (began, old), (ended, new) = disks[span : span + 2]
        rates = [(now - was) / (ended - began) for was, now in zip(old, new)]
        return {"disks_mb_per_s": round(sum(rates), 3), "disk_mb_per_s_max": round(max(rates), 3)}

    def summary() -> Figures:
        before, during = waits(scene.due(ops, usual, calm_until(usual, start))), waits(scene.due(ops, start, end))
        return {
            "p99_against_before": ratio(during["p99_ms"], before["p99_ms"]),
            "before": before | growth(0),
            "during": during | growth(1) | {"trace": scene.spent(start, end).trace()},
            "flooder": {"booked_per_s": scene.booked_per_s(flooding, start, end)} | waits(scene.due(flooding)),
        }

    return summary


def share(scene: Scene, args: argparse.Namespace) -> Summary:
    """The same rate goes through a few gateways and then through all, so the difference is what many clients cost."""
    rate = len(scene.brokers) / SECONDS_BETWEEN_A_CLIENTS_BOOKINGS
    usual, switch, start, end = itertools.accumulate([args.warm_up, args.usual_seconds, args.warm_up, args.seconds])
    scene.offer(rate, 0, switch, scene.owners)
    ops = scene.offer(rate, switch, end + 1)
    warm_up(scene, ops, scene.brokers, start)
    ahead = calm_until(usual, switch)
    scene.count_at(usual, ahead, start, end)

    def summary() -> Figures:
        few, many = scene.spent(usual, ahead).by_role(), scene.spent(start, end).by_role()
        cores = [roles["members"]["cores"] / roles["members"]["peers"] for roles in (few, many)]
        return {
            "gateways_per_member": ratio(len(scene.brokers), len(scene.censuses[end].members())),
            "member_links_max": many["members"]["links_max"],
            "member_cores_for_many_clients": round(cores[1] - cores[0], 3),
            "booked_per_s": scene.booked_per_s(ops, start, end),
            **waits(scene.due(ops, start, end)),
            **scene.spent(start, end).totals(),
            "through_all": many,
            "through_few": few,
        }

    return summary


MODES: dict[str, Callable[..., Summary]] = {
    mode.__name__: mode for mode in (steady, cold, overload, stall, flood, share)
}
