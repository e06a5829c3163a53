"""Which machines offer the load, and through whose gateways.

Peer i runs on machine i modulo the hosts, and belongs to broker i modulo the brokers. So machines whose places are alike
modulo the greatest common divisor of those two have the gateways of the same brokers. Such a group has one driver, which
calls all of the group's gateways, and so outlives the group's other machines.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from . import Trouble, meter, phases

Peer = dict[str, Any]


def is_freight(args: argparse.Namespace) -> bool:
    kinds = {phase.workload in phases.FREIGHT for phase in args.phases}
    if True not in kinds:
        if args.race_every:
            raise Trouble("--race-every needs phases of freight")
        return False
    if False in kinds:
        raise Trouble("one run takes freight or plain keys: give the other phases to a second command")
    if args.load_only:
        raise Trouble("a machine offers freight through its own gateways: leave out --load-only")
    return True


def stride(args: argparse.Namespace) -> int:
    """How many groups there are for freight."""
    return math.gcd(len(args.hosts), args.brokers) if args.brokers < args.peers else len(args.hosts)


def groups(args: argparse.Namespace) -> list[list[int]]:
    """For each part of the load, the places that may drive it."""
    # The lowest parts of plain keys have the busiest brokers, and the first hosts the most peers.
    places = list(reversed(range(len(args.hosts))))[: args.load_only or args.loaders]
    places = [place for place in places if place not in args.no_load]
    if not is_freight(args):
        return [[place] for place in places]
    each = ([place for place in sorted(places) if place % stride(args) == group] for group in range(stride(args)))
    return [group for group in each if group]


def choose(groups: list[list[int]], stolen: dict[int, float]) -> list[int]:
    """The driver of each group that has a machine in `stolen`: the one that loses least time to its host."""
    present = ([place for place in group if place in stolen] for group in groups)
    return [min(group, key=lambda place: round(stolen[place], 1)) for group in present if group]


def gateway_port(args: argparse.Namespace) -> int | None:
    """Where `dev` passes calls on to this machine's gateways, if another machine may drive them."""
    is_shared = is_freight(args) and stride(args) < len(args.hosts)
    return args.port + 1 + math.ceil(args.peers / len(args.hosts)) if is_shared else None


def open_gateways(args: argparse.Namespace) -> list[Peer]:
    """This machine's founders, as another machine's `bench` reaches them."""
    if not (port := gateway_port(args)):
        return []
    numbered = ((int(peer["name"][1:]), peer) for peer in meter.listed(args.dir / "federation"))
    return [
        {name: peer[name] for name in ("broker", "liar", "token")} | {"http": f"http://{args.hosts[args.place]}:{port + number // len(args.hosts)}"}
        for number, peer in numbered
        if number < args.peers
    ]


def list_gateways(args: argparse.Namespace, folder: Path, elsewhere: list[Peer]) -> Path:
    """Makes a folder for `bench --dir`, with this machine's peers as they are now, and those `elsewhere`."""
    folder.mkdir(exist_ok=True)
    (folder / "peers.json").write_text(json.dumps(meter.listed(args.dir / "federation") + elsewhere))
    return folder
