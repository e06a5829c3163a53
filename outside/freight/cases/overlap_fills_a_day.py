#!/usr/bin/env python3
"""An appointment that the owner has moved does not count towards the daily limit, even if it keeps some of its old time (P147)."""

import sys

from scene import ALL_DAY, BOOKING, ask, is_refusal, scene, show

# Where a visit of an hour is booked, where the owner moves it, and what its holder books next.
STORIES = [("04T08:00", "04T12:00", "04T15:00"), ("05T08:00", "05T08:30", "05T15:00"), ("08T00:00", "07T23:30", "08T15:00")]


def at(time: str) -> dict:
    return {"start": f"2100-01-{time}:00Z"}


def booking(time: str) -> dict:
    return BOOKING | {"facility": "G", "load": time} | at(time)


refusals = 0
with scene() as (owner, holder, _):
    ask(owner, "PUT", "/v1/facilities/G", ALL_DAY | {"limit_per_day": 1})
    for booked, moved, following in STORIES:
        id = ask(holder, "POST", "/v1/appointments", booking(booked))["appointment"]["id"]
        ask(owner, "POST", f"/v1/facilities/G/appointments/{id}/move", at(moved))
        refusals += is_refusal(show(f"moved from {booked} to {moved}", holder.call("POST", "/v1/appointments", booking(following))))
sys.exit(bool(refusals))
