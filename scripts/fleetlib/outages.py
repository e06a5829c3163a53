"""Which of the machines that may be switched off went down under load, and when they were back.

The first host asks a few of each one's gateways for their health, as a load balancer would.
"""

import concurrent.futures
import json
import time
from typing import Any

from . import meter
from .drivers import Peer

GAP_SECONDS = 2
GATEWAYS_ASKED = 3

Outage = dict[str, Any]


def follow(host: str, gateways: list[Peer], start: float, seconds: float) -> Outage | None:
    """A machine is down once none of those gateways answers, and back once most are healthy. Churn retires the first ones first."""
    asked, outage = [peer for peer in gateways if not peer["liar"]][-GATEWAYS_ASKED:], None
    while asked and time.time() + GAP_SECONDS < start + seconds:
        time.sleep(GAP_SECONDS)
        answers, second = [meter.ask(peer, "/v1/health") for peer in asked], round(time.time() - start)
        if not any(answers):
            outage = {"host": host, "down_at": outage["down_at"] if outage else second, "back_at": None}
        elif outage and outage["back_at"] is None and 2 * sum(map(is_healthy, answers)) > len(asked):
            outage["back_at"] = second
    return outage


def is_healthy(answer: str | None) -> bool:
    """An answer that a loss of power has cut short must not end the first host's run."""
    try:
        return json.loads(answer or "")["error"] is None
    except ValueError:
        return False


def watch(gateways: dict[str, list[Peer]], start: float, seconds: float) -> list[Outage]:
    """Returns when the load ends. `gateways` are by host."""
    with concurrent.futures.ThreadPoolExecutor(max(len(gateways), 1)) as threads:
        return [outage for outage in threads.map(lambda host: follow(host, gateways[host], start, seconds), gateways) if outage]


def lines(outages: list[Outage]) -> list[str]:
    if not outages:
        return []
    span = lambda seconds: f"second {min(seconds)} to {max(seconds)}"
    back = [outage["back_at"] for outage in outages if outage["back_at"] is not None]
    missing = [outage["host"] for outage in outages if outage["back_at"] is None]
    went = f"{len(outages)} machines went down from {span([outage['down_at'] for outage in outages])}"
    came = f"{len(back)} were healthy again under load" + (f", from {span(back)}" if back else "")
    return [f"== outages: {went}, and {came}" + (f". NOT BACK: {', '.join(missing)}" if missing else "")]
