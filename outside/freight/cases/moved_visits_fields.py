#!/usr/bin/env python3
"""An owner's move must change no earlier revision, and a move to another door no visit's detention (P198, P313).
The answer to a holder's move must be the revision that it made, even if that stays where the owner put it.
A booking that an owner's move has made room for breaks no daily limit (P147)."""

import sys
import time
from datetime import UTC, datetime

from scene import ALL_DAY, BOOKING, PLAN, ask, scene

with scene() as (owner, holder, _):
    slot = time.time() // 300 * 300

    def in_minutes(minutes: int) -> str:
        return datetime.fromtimestamp(slot + 60 * minutes, UTC).isoformat()

    def book(load: str) -> str:
        return ask(holder, "POST", "/v1/appointments", {"facility": "G", "start": in_minutes(30), "minutes": 30, "load": load})["appointment"]["id"]

    def revisions(id: str) -> list[dict]:
        return [each["appointment"] for each in ask(holder, "GET", f"/v1/appointments/{id}/history")["revisions"]]

    ask(owner, "PUT", "/v1/facilities/G", ALL_DAY)
    ask(holder, "POST", f"/v1/appointments/{(id := book('L1'))}/move", {"start": in_minutes(90)})
    ask(owner, "POST", f"/v1/facilities/G/appointments/{id}/state", {"state": "arrived", "at": in_minutes(-10)})
    before = revisions(id)
    ask(owner, "POST", f"/v1/facilities/G/appointments/{id}/move", {"door": "2"})
    *after, moved = revisions(id)
    print("The truck was due at", before[-1].get("due_at"), "and that revision now says", after[-1].get("due_at"), "and the move", moved.get("due_at"))

    ask(owner, "POST", f"/v1/facilities/G/appointments/{(id := book('L2'))}/move", {"start": in_minutes(200)})
    told, saved = ask(holder, "POST", f"/v1/appointments/{id}/move", {"start": in_minutes(200)})["appointment"], revisions(id)[-1]
    print("moved_by_owner is", told.get("moved_by_owner"), "in the answer, and", saved.get("moved_by_owner"), "in the log")

    ask(owner, "PUT", "/v1/facilities/F", PLAN | {"limit_per_day": 1})
    id = ask(holder, "POST", "/v1/appointments", BOOKING)["appointment"]["id"]
    ask(owner, "POST", f"/v1/facilities/F/appointments/{id}/move", {"start": "2100-01-04T12:00:00Z"})
    ask(holder, "POST", "/v1/appointments", BOOKING | {"load": "L3"})
    ask(holder, "POST", f"/v1/appointments/{id}/move", {"start": "2100-01-04T14:00:00Z"})
    breaks = [each["breaks"] for each in ask(owner, "GET", "/v1/facilities/F/day?day=2100-01-04")["holdings"] if "breaks" in each]
    print("The day says of honest bookings:", breaks)
sys.exit(bool(breaks) or before != after or moved.get("due_at") != before[-1].get("due_at") or told != saved)
