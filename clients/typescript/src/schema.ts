// Generated from /openapi.json by `npm run generate`. Do not edit.

export interface paths {
    "/metrics": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** This peer's counters. */
        get: operations["metrics"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/additions": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Add to counters, all or none. Concurrent additions through one gateway share a transaction. */
        post: operations["add"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointment-batches": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Book each row of a list or a spreadsheet, once or in several weeks, or make each row's stop match.
         * @description Sent again with no `Idempotency-Key`, it books only what is missing. Under a key, each row keeps its first result.
         */
        post: operations["book_batch"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointment-changes": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Follow every change to this broker's appointments.
         * @description A `changes` event holds `AppointmentChanges`, and its id is where to resume. An `error` event holds a `Problem` and
         *     ends the stream. A `notice` holds one too, and does not.
         */
        get: operations["appointment_changes"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointments": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Search this broker's appointments, at every facility. */
        get: operations["list_appointments"];
        put?: never;
        /** Book a door, or the first that is free. */
        post: operations["book_appointment"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointments/{id}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** One of this broker's appointments, in any state. */
        get: operations["get_appointment"];
        put?: never;
        post?: never;
        /** Cancel an appointment. Its history stays. */
        delete: operations["cancel_appointment"];
        options?: never;
        head?: never;
        /** Change an appointment's load or its details. */
        patch: operations["edit_appointment"];
        trace?: never;
    };
    "/v1/appointments/{id}/confirm": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Make a held appointment permanent. One that has lapsed gets 409. */
        post: operations["confirm_appointment"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointments/{id}/history": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Every change to an appointment, with nothing left out. */
        get: operations["appointment_history"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointments/{id}/move": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Move an appointment, or extend one that is running. Unless the result is `booked` or `unknown`, it stands as it was. */
        post: operations["move_appointment"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/appointments/{id}/receipt": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A file that proves an appointment's door and time to anyone who has the genesis file. `harborline verify` checks it. */
        get: operations["appointment_receipt"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/barred": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The brokers that this one has barred. */
        get: operations["list_barred"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/barred/{broker}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        /**
         * Bar a broker from all of this broker's facilities and trailers.
         * @description Its bookings, moves and cancellations there are then `denied`. What it has booked stands until that is evicted.
         */
        put: operations["bar"];
        post?: never;
        /** Lift a bar. */
        delete: operations["lift_bar"];
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/blocks/{height}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A certified block, with its committee. */
        get: operations["block"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/bookings": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Book the best of some slots that is free. */
        post: operations["book"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/calendar.ics": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * This broker's appointments, from a week ago to 60 days ahead. One that is cancelled leaves the feed, and one that
         *     is evicted stays, with a warning.
         */
        get: operations["calendar"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Every facility, whoever owns it. */
        get: operations["list_facilities"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A facility's plan. */
        get: operations["get_facility"];
        /**
         * Make a facility, or replace its plan.
         * @description Whoever first makes it owns it, and anyone else gets 403. An edit that would strand an appointment gets 409. So does
         *     one that names no version and would drop a closure that is still to come.
         */
        put: operations["put_facility"];
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        /**
         * Change only some of a facility's plan, or make the facility.
         * @description The changes are made to the plan that is in force when they are saved, so they undo no one else's.
         */
        patch: operations["change_facility"];
        trace?: never;
    };
    "/v1/facilities/{id}/appointment-changes": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Follow every change to the appointments at this broker's facility.
         * @description The events are those of `/v1/appointment-changes`, and each appointment names its `holder`.
         */
        get: operations["visit_changes"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/appointments": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Every broker's appointments at this broker's facility, on one day or for one load.
         * @description Without a day, a load is looked for from 24 hours ago on.
         */
        get: operations["list_visits"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/appointments/{appointment}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** One appointment at this broker's facility, in any state. */
        get: operations["get_visit"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/appointments/{appointment}/move": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Give an appointment at this broker's facility another start, door or length. It keeps its id and its holder, who is told.
         * @description Unless the result is `booked` or `unknown`, it stands as it was.
         */
        post: operations["move_visit"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/appointments/{appointment}/state": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Approve, mark or evict an appointment at this broker's facility. Its holder is told.
         * @description A token of scope `gate` may give only the states `arrived`, `completed` and `no_show`.
         */
        post: operations["set_state"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/changes": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Hear whenever a facility's plan or doors change.
         * @description A `changes` event holds only `{"height"}`: read the day again. Its id is where to resume. An `error` event holds a
         *     `Problem` and ends the stream. A `notice` holds one too, and does not.
         */
        get: operations["facility_changes"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/day": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Who holds a facility's doors on one day. */
        get: operations["facility_day"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/evictions": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /**
         * Evict each of one broker's appointments here that has not ended or been marked.
         * @description Bar the broker first, or it can book again.
         */
        post: operations["evict_broker"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/free": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Each door and time at which an appointment could start on one day. */
        get: operations["free_doors"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/report": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Each broker's dwell, late cancellations and no-shows at this broker's facility. */
        get: operations["report"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/report.csv": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The same report, for a spreadsheet. */
        get: operations["report_csv"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/visits.csv": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A line for each visit to this broker's facility on some days, with its lateness and its detention. */
        get: operations["visits_csv"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/facilities/{id}/waiting": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** How many requests wait for approval at this broker's facility. */
        get: operations["count_waiting"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/folders/{folder}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** The keys that lie directly in a folder, or a range of them. */
        get: operations["folder"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/governance": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** How near the log is to its next protocol version, and the resolutions that brokers have proposed. */
        get: operations["governance"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/health": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** How this peer is doing in each of its roles. It fails while the peer cannot do its work, which for a kiosk is to read. */
        get: operations["health"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/history/{key}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Who wrote what to a key, and when, with nothing left out. */
        get: operations["history"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/keys/{key}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A key's newest value, or that it has none. */
        get: operations["key"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/loads/{load}/stops/{stop}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A stop's appointment, even if that has been evicted. The read is always proved fresh. */
        get: operations["get_stop"];
        /**
         * Make a stop match: book, move or edit its appointment, or leave it alone.
         * @description Unless the result is `booked` or `unknown`, what stood still stands. A stop whose appointment the facility's owner has evicted is
         *     `taken`, with that appointment, until it asks for another time or for `rebook`.
         */
        put: operations["put_stop"];
        post?: never;
        /** Cancel a stop's appointment, if it has one, and forget the stop. */
        delete: operations["cancel_stop"];
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/me": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Who is asking, and what they may do. */
        get: operations["me"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/moves": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Move a booking to the best of some slots that is free. */
        post: operations["move_booking"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/outcomes/{ticket}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Prove what became of a transaction, however long ago it was sent.
         * @description After a recovery, only the old log's last 128 blocks are sure to be at hand.
         */
        get: operations["outcome"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/proofs/{height}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** That a block is in the log under a later block's root, and that this root extends its own. */
        get: operations["proofs"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/reads": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Several keys' newest values, all as of one height. */
        post: operations["keys"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/receipts/{key}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A file that proves a write to anyone who has the genesis file. `harborline verify` checks it. */
        get: operations["receipt"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/releases": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Delete those of a booking's keys that still hold its value, as this broker wrote it. */
        post: operations["release"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/status": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** How far this peer has got, and why the log is stuck if it is. */
        get: operations["status"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/stranded-appointments": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** This broker's appointments that have not ended and cannot be kept, on any day. Each one's `stranded` says why. */
        get: operations["stranded_appointments"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/tokens": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** List the named tokens. */
        get: operations["list_tokens"];
        put?: never;
        /** Make a token. */
        post: operations["create_token"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/tokens/{name}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        post?: never;
        /** Revoke a token. Its open watches end too, and the tokens and webhooks that were made with it are removed. */
        delete: operations["revoke_token"];
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/trailers": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** Every run on one day, whoever owns it. */
        get: operations["list_trailers"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/trailers/{id}/{day}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A trailer's run, and who has space on it. */
        get: operations["get_trailer"];
        /**
         * Offer a trailer's run, or change its size.
         * @description Whoever first makes it owns it, and anyone else gets 403. A size below what is sold gets 409.
         */
        put: operations["put_trailer"];
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/trailers/{id}/{day}/holders/{broker}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        post?: never;
        /**
         * Take back all that one broker has claimed of this broker's trailer on one day.
         * @description Bar the broker first, or it can book again.
         */
        delete: operations["evict_space"];
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/trailers/{id}/{day}/space": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Book pallets on a run, all or none. */
        post: operations["book_space"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/trailers/{id}/{day}/space/{booking}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        post?: never;
        /** Give back the pallets of one of this broker's bookings. */
        delete: operations["release_space"];
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/transactions": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Write keys, all or none, if nothing that was read has changed or if keys are at given versions. */
        post: operations["transact"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/trips": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Book several appointments, and perhaps trailer space, all or nothing. */
        post: operations["book_trip"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/visits.csv": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** A line for each of this broker's appointments on some days, with its lateness and its detention. */
        get: operations["appointments_csv"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/watch/{path}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /**
         * Follow a key, the keys directly in a folder, or a range of them.
         * @description A `changes` event holds `Changes`, which may be none, and its id is where to resume. Before it comes a `displaced` event, which holds
         *     `Displaced`, for each of this broker's rows that another broker has written over. An `error` event holds a
         *     `Problem` and ends the stream. A `notice` holds one too, and does not.
         */
        get: operations["watch"];
        put?: never;
        post?: never;
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/webhooks": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        /** List the webhooks. */
        get: operations["list_webhooks"];
        put?: never;
        /** Have every later change to this broker's appointments, or to those at one of its facilities, posted to a URL. */
        post: operations["add_webhook"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/webhooks/{name}": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        post?: never;
        /** Stop a webhook. What it had not delivered is not sent. */
        delete: operations["remove_webhook"];
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/webhooks/{name}/resume": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Post again at once, after a receiver's 410 or `Retry-After`. No change is skipped. */
        post: operations["resume_webhook"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
    "/v1/webhooks/{name}/rotate": {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        get?: never;
        put?: never;
        /** Give a webhook a new secret. For 24 hours each post is signed with the old one too. */
        post: operations["rotate_webhook"];
        delete?: never;
        options?: never;
        head?: never;
        patch?: never;
        trace?: never;
    };
}
export type webhooks = Record<string, never>;
export interface components {
    schemas: {
        Addition: {
            /**
             * @description What to add to each counter, all or nothing. A counter is a key that holds a whole number in decimal, or is absent and
             *     so 0. If one would go below 0, the result is `skipped`.
             */
            add: {
                [key: string]: components["schemas"]["Delta"];
            };
        };
        /** @description What became of a request to write. */
        Answer: {
            /** @description Which of `any_of` was booked, from 0. */
            choice?: number | null;
            /** @description For an addition that is `done`, each counter's value just after it. */
            counts?: {
                [key: string]: number;
            };
            /**
             * @description For a repeated booking or move that no longer stands whole, each of its keys as it is now. If the keys could not
             *     be read, this is absent and `message` says so.
             */
            current?: components["schemas"]["Row"][];
            /**
             * Format: int64
             * @description The certified block that holds the outcome, the place in that block, and the log's root there.
             */
            height?: number | null;
            /** @description For `taken`, who holds the keys that were asked for. */
            holders: components["schemas"]["Row"][];
            /** @description The last transaction that was signed for the request, and what became of that. */
            id?: string | null;
            /** Format: int32 */
            index?: number | null;
            /** @description Whether it was saved, why, and what to do next, in words. */
            message: string;
            outcome: components["schemas"]["Outcome"];
            /**
             * @description Whether an earlier request had done it already: one with the same `Idempotency-Key`, or the same booking.
             *     For a refusal, whether it is that key's first answer, which may no longer be true.
             */
            repeat: boolean;
            result: components["schemas"]["Ending"];
            root?: string | null;
            /** @description For `/v1/outcomes`, which can settle an `unknown` later. Under an `Idempotency-Key` an `unknown` has none. */
            ticket?: string | null;
            /** @description For a transaction that is `skipped`, a key that did not meet its `if`. */
            unmet?: string | null;
        };
        /** @description One of this broker's appointments, or a visitor's at one of its facilities. */
        Appointment: {
            /** @description When the log saved the mark, if `arrived_at` is a stated time. */
            arrival_marked_at?: string | null;
            /** @description When the truck arrived: the time that its mark states, or else when it was marked. */
            arrived_at?: string | null;
            /** @description The change that left the appointment as it is. */
            change?: components["schemas"]["ChangeKind"];
            /** @description When it was completed, likewise. */
            completed_at?: string | null;
            /** @description When the log saved the mark, if `completed_at` is a stated time. */
            completion_marked_at?: string | null;
            details?: {
                [key: string]: unknown;
            } | null;
            door: string;
            /** @description Why it may be stranded, though `stranded` is null: the plan that it was booked under cannot be read. */
            doubt?: string | null;
            /** @description The `start` when the truck arrived, if the owner has moved that since. Lateness and detention count from it. */
            due_at?: string | null;
            facility: string;
            /** @description From when its door is free for others, since it is completed or a no-show. `minutes` stays as it was booked. */
            freed_from?: string | null;
            /** @description The broker that booked it. Only the views of its facility's owner have this. */
            holder?: string | null;
            id: string;
            /** @description When it lapses or has lapsed, unless it is confirmed or approved. */
            lapses_at?: string | null;
            /** @description Null, as are the details, only if the sealed load cannot be read. */
            load?: string | null;
            /** @description The type that it was booked with, in lower case. */
            load_type?: string | null;
            /** Format: int32 */
            minutes: number;
            /** @description Present, as true, if the facility's owner made its last move. */
            moved_by_owner?: boolean;
            /** @description What only its own firm can read. */
            private?: {
                [key: string]: unknown;
            } | null;
            /** @description What the facility's owner said when it evicted, approved or marked the appointment. */
            reason?: string | null;
            /**
             * Format: int32
             * @description 0 when it is booked, and one more with each change, whether its holder, its facility's owner or a lapse made that. Its
             *     first change after a recovery or a restore leaps further, past the numbers of any changes that were lost.
             */
            sequence: number;
            /** @description With the offset of the facility's clocks. */
            start: string;
            state: components["schemas"]["State"];
            /** @description The stop of its load that it is kept in step with. Only its own firm can read that too. */
            stop?: string | null;
            /** @description Why the appointment cannot be kept: its facility's plan no longer allows it, or it lacks some or all of its time. */
            stranded?: string | null;
            /**
             * Format: int64
             * @description What a move or a cancellation of this revision `replaces`.
             */
            version: number;
        };
        /** @description One change. The appointment's id and sequence together name the change for good, unless it is `unsaved`. */
        AppointmentChange: {
            /** @description As the change left it. */
            appointment: components["schemas"]["Appointment"];
            /**
             * Format: int64
             * @description The certified block that made the change.
             */
            height: number;
            kind: components["schemas"]["ChangeKind"];
            /**
             * @description Present, as true, for a stranding or its end that the owner has not noted and that this program cannot. That is no
             *     revision: the sequence is as before, `height` is where the feed had got to, and a new feed tells of it again.
             */
            unsaved?: boolean;
        };
        /** @description Every change after the last batch and up to `height`, in the order of the log. */
        AppointmentChanges: {
            /**
             * @description Present, as true, in a batch with no changes that says that the feed has caught up: every change that had been saved
             *     when the feed began has been told. Only a feed that was asked for `progress` has such batches.
             */
            caught_up?: boolean;
            changes: components["schemas"]["AppointmentChange"][];
            /**
             * Format: int64
             * @description A new feed from here misses nothing. It repeats no revision, unless something is `unread`.
             */
            height: number;
            /**
             * @description This broker's pallets on runs that leave them off, or whose owners have left the federation. A new feed tells of them again, until they are
             *     given back or their day is past. Also those that an owner has evicted.
             */
            stranded_spaces?: components["schemas"]["StrandedSpace"][];
            /** @description The facilities and trailers that cannot be read. Their changes come once they can be, and `height` stays before those. */
            unread?: string[];
        };
        /** @description Every state that an appointment has been in. */
        AppointmentHistory: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /**
             * Format: int64
             * @description The certified height up to which the history is proved complete.
             */
            height: number;
            /** @description Oldest first. Those from before the federation was founded are left out. */
            revisions: components["schemas"]["Revision"][];
        };
        /** @description What a broker asks for. */
        AppointmentRequest: {
            details?: {
                [key: string]: unknown;
            } | null;
            /** @description Without it, the first door that is free. */
            door?: string | null;
            /** @example ORD-17 */
            facility: string;
            /**
             * Format: int32
             * @description With it, the appointment is `held`, and lapses after so long unless it is confirmed.
             */
            hold_seconds?: number | null;
            /** @description With it, the earliest start that is free from `start` to this, which is at most 7 days later. */
            latest_start?: string | null;
            /**
             * @description Up to 200 bytes of UTF-8. Sealed, as are the details, to this broker and the facility's owner.
             * @example L123
             */
            load: string;
            /** @description One of the facility's `load_types`, which gives the length and the doors that will do. */
            load_type?: string | null;
            /**
             * Format: int32
             * @description It may be left out if there is a `load_type`.
             * @example 90
             */
            minutes?: number;
            /** @description Fields that only this broker can read, such as rates. */
            private?: {
                [key: string]: unknown;
            } | null;
            /**
             * @description RFC 3339, with any offset.
             * @example 2027-01-04T08:00:00-06:00
             */
            start: string;
        };
        /** @description The appointments that a list or a search asked for, or one page of them. */
        Appointments: {
            /** @description Earliest first. */
            appointments: components["schemas"]["Appointment"][];
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /** @description The day that was asked for, or the first of several. */
            day?: string;
            /**
             * Format: int64
             * @description The certified height at which the list is proved complete, but for what is `unread`.
             */
            height: number;
            /** @description Present, as true, if the gateway's index found them. Without the index the answer is the same, and may be slower. */
            indexed?: boolean;
            /** @description The `after` of the next page, or null if this is the last. */
            next?: string | null;
            /** @description The facilities that cannot be read, whose appointments are missing. Only a `partial` list has any. */
            unread?: string[];
        };
        /** @description How the archive stood when this peer last read the registry. */
        Archive: {
            /**
             * Format: int32
             * @description Every epoch up to this one is held by 134 of its 200 places.
             */
            archived_epoch: number;
            /**
             * Format: int64
             * @description The disk that this peer's own part takes.
             */
            bytes: number;
            /**
             * Format: int64
             * @description The most that this peer's part may take.
             */
            bytes_max?: number | null;
            /** @description How many vaults this peer has work left in. Null until it knows its duties. */
            filling?: number | null;
            /**
             * Format: int32
             * @description How many vaults the loss of one peer's disk would end. Those are not sound, however many places they have.
             */
            fragile_vaults: number;
            /**
             * Format: int32
             * @description How many epochs are not, though they closed over an epoch ago, and over 100 blocks ago.
             */
            overdue_epochs: number;
            /** Format: int32 */
            repairing_vaults: number;
            /**
             * Format: int32
             * @description How many shards have a snapshot there.
             */
            snapshots: number;
            /**
             * Format: int32
             * @description The sound places of the weakest vault: it needs 50, and is repaired at 170. Null while there is no vault.
             */
            weakest_places?: number | null;
        };
        /** @description Which of this firm's peers made a change. */
        Author: {
            /** @description The name of the peer that signed, or words with its number if it has since left or had its key replaced. */
            peer: string;
            /** @description The named token that asked for the change. Only the gateway that was asked knows this. */
            token?: string | null;
        };
        /** @description The brokers that this one has barred. */
        Barred: {
            /** @description In order of name. */
            barred: string[];
        };
        /** @description What became of each booking of a batch. */
        Batch: {
            /** @description Its other columns, which the facility's owner is not shown. */
            left_out?: string[];
            /** @description Those that go into the private fields. */
            private?: string[];
            /** @description By row, and then by week. */
            rows: components["schemas"]["BatchRow"][];
            /** @description The columns of `csv` that go into the details. */
            shared?: string[];
            /** @description How many bookings the whole batch has. */
            total: number;
        };
        /** @description What is to be booked. It has `appointments`, `csv` or `xlsx`. */
        BatchRequest: {
            /**
             * @description A dry run then foresees each as a single booking under this call's request key, and not as a row.
             * @default false
             */
            alone?: boolean;
            /**
             * @description A time with no offset is read by its facility's clocks.
             * @default []
             */
            appointments?: components["schemas"]["AppointmentRequest"][];
            /**
             * @description The heading of each field that the spreadsheet has under another name, as in `{"load": "Order #"}`. The fields are those of `csv`,
             *     and `stop`, `end`, `status`, `cancelled` and `time_zone`.
             * @default {}
             */
            columns?: {
                [key: string]: string;
            };
            /**
             * @description A spreadsheet with the columns `facility`, `start` and `load`, and perhaps `day`, `minutes`, `door`, `load_type`,
             *     `latest_start` and `hold_seconds`. Another column goes into the details only if it is in `share`.
             * @default null
             */
            csv?: string | null;
            /** @default null */
            date_order?: components["schemas"]["DateOrder"] | null;
            /**
             * @description Say what would happen now, and change nothing.
             * @default false
             */
            dry_run?: boolean;
            /**
             * @description With `sync`, as for one stop.
             * @default false
             */
            give_up_approval?: boolean;
            /**
             * @description The columns of `csv` that do not bear on a booking, though their names suggest a time zone, a door, an end or a status.
             * @default []
             */
            ignore?: string[];
            /**
             * @description Make only this many of the bookings, so that a caller can show progress.
             * @default null
             */
            limit?: number | null;
            /**
             * @description How many bookings earlier requests for the same batch have dealt with.
             * @default 0
             */
            offset?: number;
            /**
             * @description The columns that go into the private fields, which only this broker can read.
             * @default []
             */
            private?: string[];
            /**
             * @description With `sync`, as for one stop.
             * @default false
             */
            rebook?: boolean;
            /**
             * @description Book a row even if its load has an appointment at that facility that no row describes.
             * @default false
             */
            second_door?: boolean;
            /**
             * @description The columns of `csv` that go into the details, which the facility's owner can read. Any other stays with this gateway.
             *     Send it even if it is empty: a gateway of release 0.2.0, which would share every column, then refuses the request.
             * @default []
             */
            share?: string[];
            /**
             * @description Which sheet of `xlsx`, if it has several.
             * @default null
             */
            sheet?: string | null;
            /**
             * @description Make each row's `load` and `stop` match, as `PUT /v1/loads/{load}/stops/{stop}` does. A row whose status is Cancelled cancels its stop.
             * @default false
             */
            sync?: boolean;
            /**
             * Format: int32
             * @description Book each in this many weeks running, at the same time by its facility's clocks.
             * @default null
             */
            weeks?: number | null;
            /**
             * @description An Excel workbook in base64, in place of `csv`.
             * @default null
             */
            xlsx?: string | null;
        };
        /** @description What became of one row in one week. */
        BatchRow: {
            /** @description With `sync`, whether the stop takes an appointment that its load had already. */
            adopted?: boolean;
            appointment?: components["schemas"]["Appointment"] | null;
            /** @description With `sync`, what was done, or would be. A row that is refused has none. */
            change?: components["schemas"]["StopChange"];
            /** @description With `sync`, how that changes the appointment that the stop had. */
            differences?: components["schemas"]["Difference"][];
            /** @description The load that the row names, whatever its result. */
            load: string;
            /** @description Why it was not booked. Empty if it was, unless a sync has something to report. */
            message: string;
            /** @description The id of another appointment of its load, if it is refused because of that. */
            other?: string;
            /**
             * @description With `sync`, whether the stop needs a dispatcher though its row is not refused: its appointment is stranded, or the
             *     facility's owner has moved that from where the row asks.
             */
            out_of_step?: boolean;
            /** @description Whether it is refused since that was its request key's first answer, which may no longer be true. */
            repeat?: boolean;
            result: components["schemas"]["RowResult"];
            /** @description From 1, or as a spreadsheet counts its rows. */
            row: number;
            /** @description With `sync`, the stop that the row names. */
            stop?: string;
            /**
             * Format: int32
             * @description From 1.
             */
            week: number;
        };
        Block: {
            /**
             * Format: int32
             * @description The size of the block as it is stored.
             */
            body_bytes: number;
            /** Format: int32 */
            epoch: number;
            /** Format: int64 */
            height: number;
            root: string;
            /** Format: int32 */
            round: number;
            /** @description The peer in each of the round's 200 seats. Block 0 is the founding, and has none. */
            seats: string[];
            /** @description For each seat, whether its signature is in this peer's copy of the certificate. */
            signed: boolean[];
            signed_seats: number;
            /**
             * Format: int64
             * @description Unix milliseconds.
             */
            time: number;
            /** Format: int32 */
            transactions: number;
            /**
             * Format: int32
             * @description How much of a block's room its transactions take.
             */
            weight: number;
        };
        Booking: {
            /** @description Written in the same transaction, if a choice is booked. */
            also?: {
                [key: string]: components["schemas"]["Write"];
            };
            /**
             * @description 1 to 32 choices, best first. The first whose keys are all free is booked, and no other. If this broker has one
             *     already, with the same value, that booking is the answer. A key to book is in NFC, and has no invisible character
             *     and no space at the edge of a part.
             */
            any_of: string[][];
            replaces?: components["schemas"]["Held"] | null;
            value: components["schemas"]["Content"];
        };
        /** @description One broker's line of a report. */
        BrokerReport: {
            /**
             * Format: int32
             * @description In any state.
             */
            appointments: number;
            /**
             * Format: int32
             * @description Those that are marked as arrived or completed.
             */
            arrived: number;
            broker: string;
            /** Format: int32 */
            cancellations: number;
            /** Format: int32 */
            completed: number;
            /**
             * Format: int32
             * @description A request that was declined is not among them.
             */
            evictions: number;
            /**
             * Format: int32
             * @description Those that gave up time which had begun, by a cancellation or a move.
             */
            late_cancellations: number;
            /** Format: double */
            max_dwell_minutes?: number | null;
            /**
             * Format: double
             * @description From the mark `arrived` to the mark `completed`, to a tenth of a minute. Null if no appointment has both.
             */
            mean_dwell_minutes?: number | null;
            /** Format: int32 */
            no_shows: number;
        };
        /** @description What an owner offers. */
        Capacity: {
            /**
             * Format: int32
             * @description How many the trailer takes in all.
             * @example 26
             */
            pallets: number;
        };
        /**
         * @description What was done to an appointment.
         * @enum {string}
         */
        ChangeKind: "booked" | "moved" | "cancelled" | "stranded" | "restored" | "evicted" | "confirmed" | "edited" | "approved" | "arrived" | "completed" | "no_show" | "unmarked" | "lapsed";
        /** @description Every write that was made after the last event and up to `height`, in order. */
        Changes: {
            /** @description Which keys the watch is of, in words. Only a folder's first event has it. */
            covers?: string | null;
            /** Format: int64 */
            height: number;
            rows: components["schemas"]["Row"][];
        };
        /** @description A time when the facility, or one of its doors, takes no appointments. */
        Closure: {
            /** @description Without it, every door is closed. */
            door?: string | null;
            /** @description A time, or the last day that is closed. */
            end: string;
            /** @description A time, or the first day that is closed. A time with no offset is read by the facility's clocks. */
            start: string;
        };
        /** @description A key's `version`, or null for a key that holds no value. */
        Condition: string | null;
        /** @description A value of at most 16 KiB: a string if it is UTF-8, and otherwise its bytes in base64. */
        Content: string | {
            base64: string;
        };
        /**
         * @description The order of the month, the day and the year. A year of two digits is from 2000 to 2099.
         * @enum {string}
         */
        DateOrder: "mdy" | "dmy" | "ymd";
        /** @description How long each kind of room will last. Each is null while it is not falling, and until the peer has watched it for a day. */
        DaysLeft: {
            /**
             * Format: int32
             * @description What is left of `archive_megabytes`.
             */
            archive?: number | null;
            /**
             * Format: int32
             * @description The broker's budget of space in the log. Only a member of the pool knows that.
             */
            budget?: number | null;
            /**
             * Format: int32
             * @description The free space on the disk that has the peer's data.
             */
            disk?: number | null;
        };
        /**
         * Format: int64
         * @description A whole number, which may be negative.
         */
        Delta: number;
        /** @description One field of a stop's appointment, before and after. */
        Difference: {
            /** @description As in `start`, `details.Driver` or `private.Rate`. */
            field: string;
            from?: string | null;
            to?: string | null;
        };
        /** @description What a plan tells a driver. */
        Directions: {
            /** @description Where trucks are to go. Every broker can read this, as it can the next two. */
            address?: string | null;
            /** @description Whom to call. */
            contact?: string | null;
            /** @description What a driver should know. */
            instructions?: string | null;
        };
        /** @description Another broker wrote over a key that this broker held. */
        Displaced: {
            now: components["schemas"]["Row"];
            was: components["schemas"]["Row"];
        };
        /** @description A door, and a time at which an appointment may start. */
        DoorSlot: {
            door: string;
            start: string;
        };
        /**
         * @description Only `booked`, `done` and `partial` saved anything, and only `unknown` still might. Only a bulk eviction can be `partial`.
         * @enum {string}
         */
        Ending: "booked" | "done" | "partial" | "taken" | "skipped" | "denied" | "failed" | "unknown";
        /** @description Whose appointments are to go. */
        EvictionRequest: {
            /** @example bolt */
            broker: string;
            /** @description Up to 200 bytes, which are sealed to the owner and that broker. */
            reason?: string | null;
        };
        /** @description Every facility in the federation, in order of id. */
        Facilities: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            facilities: components["schemas"]["FacilityEntry"][];
            /** Format: int64 */
            height: number;
        };
        /** @description A facility's plan, with its id and its owner. */
        Facility: components["schemas"]["Rules"] & components["schemas"]["Directions"] & {
            closures: components["schemas"]["Closure"][];
            doors: string[];
            /** @description The last few that it had before, oldest first. */
            earlier_time_zones?: string[];
            hours: components["schemas"]["Hours"];
            /** @description As it was spelled when the facility was made. */
            id: string;
            name: string;
            owner: string;
            /** Format: int32 */
            slot_minutes: number;
            /** @description In the answer to an edit that was allowed to strand appointments, those that the plan does not allow. */
            stranded?: components["schemas"]["Holding"][];
            time_zone: string;
            /**
             * Format: int64
             * @description What an edit of this plan `replaces`.
             */
            version: number;
        };
        /** @description A facility's doors against time, on one day by its own clocks. */
        FacilityDay: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /** @description Each slot of each door that a closure touches. */
            closed: components["schemas"]["DoorSlot"][];
            day: string;
            facility: components["schemas"]["Facility"];
            /** @description The brokers that have written more rows about this day than readers count, or claims too wide to be shown at every door. */
            flooders?: string[];
            /**
             * Format: int64
             * @description The certified height at which `holdings` is proved complete.
             */
            height: number;
            /** @description All that holds a door for some of the day, in order of start. */
            holdings: components["schemas"]["Holding"][];
            /** @description Time that was given up only once it had begun. The owner sees all of that, and any other broker its own. */
            late_cancellations?: components["schemas"]["Holding"][];
            /** @description Claims that have no door, since an earlier claim has some of their time. Only a modified client makes one. */
            queued?: components["schemas"]["Holding"][];
            /** @description The start of each slot within opening hours, past ones included. Clock changes make a day longer or shorter. */
            slots: string[];
        };
        /** @description A facility's line in the list. */
        FacilityEntry: {
            id: string;
            name: string;
            owner: string;
            time_zone: string;
        };
        /** @description Every way to book some length of time on one day. */
        FreeDoors: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            day?: string;
            /** @description Earliest first, and then in the order of the facility's doors. */
            free: components["schemas"]["DoorSlot"][];
            /** Format: int64 */
            height: number;
            /** @description Why this broker can book nothing on that day, whatever is vacant. */
            refusal?: string | null;
        };
        /** @description What became of a request to book, move, cancel or give back. */
        FreightAnswer: {
            /** @description Whether a stop has just taken an appointment that its load had already. */
            adopted?: boolean;
            appointment?: components["schemas"]["Appointment"] | null;
            /** @description The appointments of a trip, in the order that they were asked for. */
            appointments?: components["schemas"]["Appointment"][];
            change?: components["schemas"]["StopChange"] | null;
            current?: components["schemas"]["Appointment"] | null;
            /** @description For a repeated trip, its appointments as they are now, if any part has changed since. */
            current_appointments?: components["schemas"]["Appointment"][];
            current_space?: components["schemas"]["Space"] | null;
            /** @description For a stop, how that changed the appointment that it had. A repeat has none. */
            differences?: components["schemas"]["Difference"][];
            /** @description How many of a broker's appointments were evicted. */
            evicted?: number | null;
            /**
             * Format: int64
             * @description The certified block that holds the write.
             */
            height?: number | null;
            /** @description For `taken`, the brokers whose bookings were in the way. */
            holders: string[];
            /** @description Whether it was saved, why, and what to do next, in words. */
            message: string;
            /** @description How many that broker still has that are neither over nor marked. */
            remaining?: number | null;
            /**
             * @description Whether an earlier request had done it already: one with the same `Idempotency-Key`, or else an identical booking.
             *     For a refusal, whether it is that key's first answer, which may no longer be true.
             */
            repeat: boolean;
            result: components["schemas"]["Ending"];
            space?: components["schemas"]["Space"] | null;
            /** @description For `unknown`, what `/v1/outcomes` settles it by. Under an `Idempotency-Key` there is none. */
            ticket?: string | null;
            /** @description With `warn`, each other appointment that the same load has at that time, in words. For a stop, what the facility's owner has done. */
            warnings?: string[];
        };
        Governance: {
            /** @description Whether more may be open. `harborline resolution list` shows them all. */
            has_more: boolean;
            /** @description Up to 20 of the resolutions that are open, newest first. */
            resolutions: components["schemas"]["Resolution"][];
            upgrade?: components["schemas"]["Upgrade"] | null;
        };
        Health: {
            /** @description What to do about an archive that is behind or out of room. Bookings go on meanwhile, so the status is still 200. */
            archive_warning?: string | null;
            /**
             * Format: int64
             * @description When this peer's newest block was proposed, in Unix milliseconds by its leader's clock.
             */
            block_time: number;
            /** @description How many proofs it holds that another peer voted twice. */
            caught: number;
            /**
             * Format: int64
             * @description How long after that this peer had its certificate, by this machine's clock.
             */
            certified_after_ms: number;
            days_left: components["schemas"]["DaysLeft"];
            /** @description Why some or all bookings cannot be made through this peer now. Null while it is healthy. */
            error?: string | null;
            in_pool: boolean;
            /** @description What to do about a TLS port or a Unix socket that cannot be opened, or a certificate with under 30 days left. */
            listener_warning?: string | null;
            /** @description Whether it has shown, since it started, that it cannot vote twice. */
            may_vote: boolean;
            /** @description What to do about absent brokers, before they stop the log. Null while over 80% of the stake is present. */
            presence_warning?: string | null;
            /** @description Whether the registry counts on this peer. One that is joining is given shards once it does. */
            present: boolean;
            /** @description What to do about a disk or a budget with under 30 days left. */
            room_warning?: string | null;
            /** @description Those that this peer keeps, in order. */
            shards: components["schemas"]["ShardHealth"][];
            shards_in_all: number;
        };
        /** @description The keys of a booking, and the value that they were booked with. */
        Held: {
            keys: string[];
            value: components["schemas"]["Content"];
        };
        History: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /** @description False only for a key that has been written in over 10,000 blocks. Its oldest writes are then left out. */
            complete: boolean;
            /**
             * @description Whether writes that followed `after` may be left out before the first of these, which is so only if it is not
             *     `complete`. Such a key's oldest writes can be forgotten between two pages, and the pages then do not join.
             */
            gap: boolean;
            /**
             * Format: int64
             * @description The certified height up to which this is proved.
             */
            height: number;
            /** @description Whether the federation was founded with a value for this key. */
            imported: boolean;
            imported_value?: components["schemas"]["Content"] | null;
            /** @description The broker whose row that was. */
            imported_writer?: string | null;
            key: string;
            /**
             * Format: int64
             * @description Null on the last page. Otherwise ask again with this as `after`.
             */
            next?: number | null;
            /** @description Oldest first. */
            writes: components["schemas"]["Written"][];
        };
        /** @description A stretch of one door's time that one broker has claimed. */
        Holding: {
            /** @description Which of the plan's limits it was booked in spite of. Only a modified client makes such a booking. */
            breaks?: string | null;
            details?: {
                [key: string]: unknown;
            } | null;
            /** @description Present, as true, if protocol version 1 let another appointment be booked over some of this time. */
            disputed?: boolean;
            door: string;
            /** @description The broker that holds the door. */
            holder: string;
            /** @description The holder's id for the appointment. Null if a modified client holds the door without one. */
            id?: string | null;
            /** @description Null, as are the details, unless this broker is the holder or owns the facility. */
            load?: string | null;
            /** Format: int32 */
            minutes: number;
            start: string;
            state?: components["schemas"]["State"];
            /** @description Why the facility's present plan no longer allows the appointment. */
            stranded?: string | null;
        };
        /**
         * @description Each day's opening and closing times in turn, by the facility's clocks: `["06:00", "12:00", "13:00", "24:00"]`.
         *     A day that is left out is closed. A request may also say `["6:00", "2:30 PM"]`, `["Closed"]`, or `["22:00", "06:00"]`
         *     for a night shift, which is stored as two stretches.
         */
        Hours: {
            /** @default [] */
            fri?: string[];
            /** @default [] */
            mon?: string[];
            /** @default [] */
            sat?: string[];
            /** @default [] */
            sun?: string[];
            /** @default [] */
            thu?: string[];
            /** @default [] */
            tue?: string[];
            /** @default [] */
            wed?: string[];
        };
        /** @description A new token with its secret, which is never shown again. */
        Issued: {
            /** @description When it stops working, in RFC 3339. */
            expires_at?: string | null;
            name: string;
            scope: components["schemas"]["Scope"];
            token: string;
        };
        /** @description The keys to read. */
        Keys: {
            keys: string[];
        };
        Listing: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /** @description Which keys a listing is of, in words. */
            covers: string;
            /** @description Whose log that height is of. */
            federation: string;
            /** Format: int64 */
            height: number;
            /** @description Null on the last page. Otherwise ask again with this as `after`, and with the same `height`. */
            next?: string | null;
            /** @description The keys directly in the folder, in order of name, with none left out. */
            rows: components["schemas"]["Row"][];
        };
        /** @description Changes to what an appointment carries. What is left out stays as it is. */
        LoadChanges: {
            /** @description All of the details. */
            details?: {
                [key: string]: unknown;
            } | null;
            /**
             * @default null
             * @example L124
             */
            load?: string | null;
            /** @description All of the private fields. */
            private?: {
                [key: string]: unknown;
            } | null;
            /**
             * Format: int64
             * @description As for a move.
             * @default null
             */
            replaces?: number | null;
        };
        /** @description How long one type of load takes, and where. */
        LoadType: {
            /** @description It needs a door of one of these types. Without any, every door will do. */
            door_types?: string[];
            /**
             * Format: int32
             * @example 90
             */
            minutes: number;
        };
        /** @description Who is asking, and what they may do. */
        Me: {
            broker: string;
            /** @description Whether it may also edit facilities and trailers, and approve, evict and bar. */
            may_manage: boolean;
            /** @description Whether it may mark appointments at the broker's facilities. */
            may_mark: boolean;
            /** @description Whether the token may write, and this peer too. A kiosk's peer may not. */
            may_write: boolean;
            /** @description The name of the token that was shown. */
            name: string;
            scope: components["schemas"]["Scope"];
        };
        Move: {
            /** @description Where it may go, best first, which may overlap where it is. If none is free, it stays where it is. */
            any_of: string[][];
            /** @description Unless this broker still has all of it, the result is `skipped`. */
            from: components["schemas"]["Held"];
        };
        /** @description Where an appointment is to go, at the same facility. */
        MoveRequest: {
            /** @description Without it, the present door if that is free, and else the first that is. */
            door?: string | null;
            /**
             * @description At a facility that requires approval, a move frees the present time at once, and the new one is only `requested`.
             *     That lapses unless the owner approves it, so a `booked` appointment moves there only if this is true.
             */
            give_up_approval?: boolean;
            /**
             * Format: int32
             * @description Without it, as long as before. The present start with more minutes extends a visit that is running.
             */
            minutes?: number | null;
            /**
             * Format: int64
             * @description The appointment's `version` when it was read. If it has been moved since, this move is refused. Its `sequence` does as
             *     well, unless the federation began with a recovery or a restore.
             */
            replaces?: number | null;
            /**
             * @description RFC 3339, with any offset.
             * @example 2027-01-04T10:00:00-06:00
             */
            start: string;
        };
        /** @description What to make a token of. */
        NewToken: {
            /**
             * Format: int64
             * @description How long it works. It then goes, with the tokens and webhooks that were made with it. It never outlasts its maker.
             */
            expires_in_seconds?: number | null;
            /** @description Whom or what the token is for. */
            name: string;
            scope: components["schemas"]["Scope"];
        };
        /** @description What to make a webhook of. */
        NewWebhook: {
            /** @description With it, the changes are those of every broker's appointments at this facility, which the broker must own. */
            facility?: string | null;
            name: string;
            /**
             * @description Where to post, by `http` or `https`. Loads are in the clear there.
             * @example https://tms.acme.example/harborline
             */
            url: string;
        };
        /**
         * @description `read` means that nothing was submitted, and `refused` that it is certainly not in the log.
         * @enum {string}
         */
        Outcome: "read" | "committed" | "conflict" | "too_old" | "denied" | "refused" | "unknown";
        /** @description A facility as its owner describes it. */
        Plan: {
            /** @description Where trucks are to go. Every broker can read this, as it can the next two. */
            address?: string | null;
            closures?: components["schemas"]["Closure"][];
            /** @description Whom to call. */
            contact?: string | null;
            /** @description The doors of each type, as in `{"reefer": ["R1-R4"]}`. A door may have several types. */
            door_types?: {
                [key: string]: string[];
            };
            /**
             * @description In the order that the first free door is looked for. `1-40` and `D1-D12` are ranges, unless the facility already has
             *     a door of that name. In double quotes, any name is one door.
             */
            doors: string[];
            hours: components["schemas"]["Hours"];
            /** @description What a driver should know. */
            instructions?: string | null;
            /**
             * Format: int32
             * @description How many appointments one broker may have that start on one day.
             */
            limit_per_day?: number | null;
            /** @description What a booking may give as its `load_type`. */
            load_types?: {
                [key: string]: components["schemas"]["LoadType"];
            };
            /**
             * Format: int32
             * @description An appointment is booked or moved at most this many times 24 hours before it starts.
             */
            max_days_ahead?: number | null;
            /**
             * Format: int32
             * @description An appointment is booked or moved at least this long before it starts.
             */
            min_notice_minutes?: number | null;
            /**
             * @description What people call the facility.
             * @example O'Hare cross-dock
             */
            name: string;
            /** @description Whether another broker's booking or move is only `requested` until the owner approves it. */
            requires_approval?: boolean;
            /**
             * Format: int32
             * @description Appointments start this far apart, counted from opening time, and last a multiple of it. A multiple of 5.
             * @example 30
             */
            slot_minutes: number;
            /**
             * @description The IANA name of a place. An abbreviation such as `EST` is refused.
             * @example America/Chicago
             */
            time_zone: string;
        };
        /** @description Changes to a plan. What is left out stays as it is. A new facility needs `time_zone`, `doors` and `hours`. */
        PlanChanges: {
            /**
             * @description As in a plan. Null or a blank removes it.
             * @default null
             */
            address?: string | null;
            /**
             * @description Closures to add to those that the plan has.
             * @default []
             */
            close?: components["schemas"]["Closure"][];
            /**
             * @description As in a plan. Null or a blank removes it.
             * @default null
             */
            contact?: string | null;
            /**
             * @description All of the door types.
             * @default null
             */
            door_types?: {
                [key: string]: string[];
            } | null;
            /**
             * @description All of the doors. A door that is left out takes its own closures with it.
             * @default null
             */
            doors?: string[] | null;
            /** @default null */
            hours?: components["schemas"]["Hours"] | null;
            /**
             * @description As in a plan. Null or a blank removes it.
             * @default null
             */
            instructions?: string | null;
            /**
             * Format: int32
             * @description As in a plan. Null removes it.
             * @default null
             */
            limit_per_day?: number | null;
            /**
             * @description All of the load types.
             * @default null
             */
            load_types?: {
                [key: string]: components["schemas"]["LoadType"];
            } | null;
            /**
             * Format: int32
             * @description As in a plan. Null removes it.
             * @default null
             */
            max_days_ahead?: number | null;
            /**
             * Format: int32
             * @description As in a plan. Null removes it.
             * @default null
             */
            min_notice_minutes?: number | null;
            /**
             * @description For a new facility, the default is its id.
             * @default null
             */
            name?: string | null;
            /**
             * @description Whether to drop all of the plan's closures first.
             * @default false
             */
            reopen?: boolean;
            /** @default null */
            requires_approval?: boolean | null;
            /**
             * Format: int32
             * @description For a new facility, the default is 30.
             * @default null
             */
            slot_minutes?: number | null;
            /**
             * @default null
             * @example America/Chicago
             */
            time_zone?: string | null;
        };
        Problem: {
            /** @description What is wrong, and what to change. */
            error: string;
            /** @description What a program should go by, since the words may change. A stream's `notice` has none. */
            kind?: components["schemas"]["ProblemKind"];
            /** @description The id of another appointment of the same load, if the request is refused because of that. */
            other?: string;
            /** @description Whether this is the first answer to the request's `Idempotency-Key`, given again. It may no longer be true. */
            repeat?: boolean;
            /**
             * Format: int32
             * @description In a stream's `error` event, the status that goes with its `kind`.
             */
            status?: number;
        };
        /**
         * @description Why a request did not succeed. Unless it is `unknown`, the request has saved nothing and never will. Asking again later can
         *     help only after `unknown`, `contended`, `unavailable` and `lied`.
         * @enum {string}
         */
        ProblemKind: "unknown" | "taken" | "denied" | "forbidden" | "unauthenticated" | "out_of_scope" | "malformed" | "too_large" | "declined" | "invalid" | "not_found" | "key_reused" | "mismatch" | "refused" | "would_strand" | "contended" | "unavailable" | "lied" | "diverged" | "outdated";
        /** @description All in hex, and as RFC 9162 defines them. Block H is leaf H of a log of H + 1 leaves. */
        Proofs: {
            consistency: string[];
            inclusion: string[];
            /** @description The block's header, which is its leaf. */
            leaf: string;
        };
        Readiness: {
            /**
             * Format: int64
             * @description In the pool, this peer's height, which its count may lag by up to eight blocks. Otherwise the last epoch's last height.
             */
            counted_at: number;
            /** @description Up to 32 of those brokers, with the most stake first. `harborline peers --all` lists every peer. */
            not_ready: string[];
            /**
             * Format: int32
             * @description How many brokers have a voter that is present and not ready.
             */
            not_ready_count: number;
            /**
             * Format: int32
             * @description The share of the present stake that is ready, rounded down.
             */
            ready_percent: number;
        };
        Reading: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
        } & (components["schemas"]["Row"] & {
            /** @description Whose log that height is of. */
            federation: string;
            /**
             * Format: int64
             * @description The certified height that was read.
             */
            height: number;
        });
        Readings: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /** @description Whose log that height is of. */
            federation: string;
            /**
             * Format: int64
             * @description The certified height that was read.
             */
            height: number;
            /** @description One for each key, in the order that they were asked for. */
            rows: components["schemas"]["Row"][];
        };
        /** @description A facility's appointments that start on some days, summed up for each broker. */
        Report: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /** @description In order of name. */
            brokers: components["schemas"]["BrokerReport"][];
            from: string;
            /**
             * Format: int64
             * @description The certified height at which the report is proved complete.
             */
            height: number;
            to: string;
        };
        /** @description A resolution that a broker has proposed in the log. */
        Resolution: {
            /** @description Whether the asker's own broker approves it. Null if the asker has none. */
            approved_by_us?: boolean | null;
            /**
             * Format: int64
             * @description The stake that approves it and the stake that it needs: now if it is open, and otherwise when it was last counted.
             */
            approved_stake: number;
            /** @description Each thing that it does, in words. */
            changes: string[];
            /**
             * Format: int64
             * @description Unix milliseconds, by the log's clock.
             */
            expires: number;
            /** Format: int64 */
            needed_stake: number;
            /** Format: int32 */
            number: number;
            proposer: string;
            /** @description The same in words, with a date, a height or a reason. */
            standing: string;
            /** @description `open`, `passed`, `failed`, `withdrawn` or `expired`. */
            state: string;
        };
        /** @description An appointment as one certified transaction, or its lapse, left it. */
        Revision: {
            appointment: components["schemas"]["Appointment"];
            by?: components["schemas"]["Author"] | null;
            /** Format: int64 */
            height: number;
            /**
             * Format: int64
             * @description The block's time, in Unix milliseconds.
             */
            time: number;
            /**
             * @description Names the transaction for good, as `generation-height-index`. Under protocol version 1 it is the transaction's id.
             *     A lapse has no transaction, and has `lapse-height`, or `lapse-by-height` if old blocks that would show an earlier
             *     height cannot be read.
             */
            transaction: string;
        };
        /** @description A token that has been revoked, or a webhook that has been removed. */
        Revoked_Token: {
            /** @description In RFC 3339. */
            created: string;
            /** @description When it stops working, in RFC 3339. */
            expires_at?: string | null;
            name: string;
            scope: components["schemas"]["Scope"];
        } & {
            /**
             * @description Whether the log has the revocation, so that no restored backup can undo it. It holds here either way, and the
             *     peer goes on trying to log it. A kiosk cannot.
             */
            logged?: boolean;
        };
        /** @description A token that has been revoked, or a webhook that has been removed. */
        Revoked_Webhook: {
            /**
             * Format: int64
             * @description The receiver has taken every change up to this height.
             */
            delivered_through: number;
            /** @description Why the next change has not been delivered. Null while all is well. */
            error?: string | null;
            /** @description The facility whose visitors it follows. */
            facility?: string | null;
            name: string;
            /** @description What the receiver checks signatures with. It is shown only when it is new. */
            secret?: string | null;
            url: string;
        } & {
            /**
             * @description Whether the log has the revocation, so that no restored backup can undo it. It holds here either way, and the
             *     peer goes on trying to log it. A kiosk cannot.
             */
            logged?: boolean;
        };
        Row: {
            key: string;
            value?: components["schemas"]["Content"] | null;
            /** @description For a transaction's `if`. Every write to the key changes it, and so does a restore. */
            version: string;
            /** @description The broker that last wrote or deleted the key. Null if none ever did. */
            writer?: string | null;
            /**
             * Format: int64
             * @description The height at which it did so.
             */
            written_at?: number | null;
        };
        /**
         * @description From best to worst.
         * @enum {string}
         */
        RowResult: "booked" | "done" | "already" | "free" | "taken" | "denied" | "invalid" | "failed" | "unknown";
        /** @description A plan's limits and types. */
        Rules: {
            /** @default {} */
            door_types?: {
                [key: string]: string[];
            };
            /**
             * Format: int32
             * @default null
             */
            limit_per_day?: number | null;
            /** @default {} */
            load_types?: {
                [key: string]: components["schemas"]["LoadType"];
            };
            /**
             * Format: int32
             * @default null
             */
            max_days_ahead?: number | null;
            /**
             * Format: int32
             * @default null
             */
            min_notice_minutes?: number | null;
            /** @default false */
            requires_approval?: boolean;
        };
        /** @description The state that an owner gives an appointment at its facility. */
        Ruling: {
            /**
             * @description With `arrived` or `completed`, when that happened, in RFC 3339. Without it, when the log saves the mark. The same mark
             *     with another time corrects that time.
             */
            at?: string | null;
            /** @description The day on which it starts. Only that day is then read, which is quicker at a busy facility. */
            day?: string | null;
            /** @description The broker that booked it. That is needed only if a modified client has copied the id. */
            holder?: string | null;
            /** @description Up to 200 bytes, which are sealed to the owner and the holder. */
            reason?: string | null;
            /**
             * Format: int64
             * @description The appointment's `version` when it was read. If it has changed since, the ruling is refused, as a move would be.
             */
            replaces?: number | null;
            /**
             * @description `booked` approves a request, or takes a mark back. `evicted` frees the door, and so also declines a request.
             * @example arrived
             */
            state: string;
        };
        /**
         * @description What a token may do. From `read` on, each scope includes those before it, but only `gate`, `book` and `admin` may mark.
         * @enum {string}
         */
        Scope: "calendar" | "metrics" | "gate" | "read" | "dispatch" | "book" | "admin";
        ShardHealth: {
            /**
             * Format: int32
             * @description How much of it has been copied. This is 0 while it is catching up, which it does before and after a copy.
             */
            percent: number;
            shard: number;
            state: components["schemas"]["ShardState"];
        };
        /** @enum {string} */
        ShardState: "copying" | "catching_up" | "serving";
        /** @description Pallets that one broker has booked on a run. */
        Space: {
            details?: {
                [key: string]: unknown;
            } | null;
            holder: string;
            /** @description Null if a modified client holds the pallets without an id. */
            id?: string | null;
            /** @description Null, as are the details, unless this broker is the holder or owns the run. */
            load?: string | null;
            /** Format: int32 */
            pallets: number;
            /** @description Why the pallets will not be carried. The run's owner has taken some back, has saved the run without room for them, or has left the federation. */
            stranded?: string | null;
        };
        /** @description What a broker asks of a run. */
        SpaceRequest: {
            details?: {
                [key: string]: unknown;
            } | null;
            /**
             * @description Up to 200 bytes of UTF-8. Sealed, as are the details, to this broker and the run's owner.
             * @example L123
             */
            load: string;
            /**
             * Format: int32
             * @example 4
             */
            pallets: number;
        };
        /**
         * @description Whether an appointment holds its door.
         * @enum {string}
         */
        State: "booked" | "held" | "requested" | "queued" | "lapsed" | "cancelled" | "evicted" | "arrived" | "completed" | "no_show";
        Status: {
            /**
             * Format: int64
             * @description How old that block is, by this machine's clock.
             */
            age_ms: number;
            archive: components["schemas"]["Archive"];
            /** @description Null unless the archive is behind, or this peer cannot store its part or has used nine-tenths of its room. */
            archive_warning?: string | null;
            broker: string;
            /**
             * Format: int64
             * @description The weight left in this broker's budget. Null under protocol version 1, and unless this peer is in the pool.
             */
            budget_left_bytes?: number | null;
            /**
             * Format: int64
             * @description Null unless this peer has learned that a resolution closed the log. Then it is the last height that can have a write.
             */
            closed_at?: number | null;
            days_left: components["schemas"]["DaysLeft"];
            /** Format: int32 */
            epoch: number;
            federation: string;
            /**
             * Format: int32
             * @description How many recoveries and restores the log has been through. A peer of release 882db9df does not say.
             */
            generation?: number | null;
            /**
             * Format: int64
             * @description The newest certified block that this peer has.
             */
            height: number;
            /** @description Null unless the TLS port or the Unix socket cannot be opened, or the certificate has under 30 days left. */
            listener_warning?: string | null;
            /**
             * @description Whether it is still making good what its disk may have lost before it started. Until it has, its seats
             *     may lack their pieces of old blocks, so wipe no more disks meanwhile.
             */
            mending: boolean;
            name: string;
            /**
             * Format: int32
             * @description The newest protocol version that this peer's program runs.
             */
            newest_protocol: number;
            /** @description Null unless that share is known to be 80% or less, and so near the point at which the log may stall. */
            presence_warning?: string | null;
            /**
             * Format: int32
             * @description The share of the stake that was present when this epoch's pool was drawn. After a recovery, only a member of
             *     the pool can always tell, and it may be null at other peers.
             */
            present_percent?: number | null;
            /**
             * Format: int32
             * @description The protocol version that the log runs at that height.
             */
            protocol: number;
            /**
             * Format: int32
             * @description The newest protocol version that the log has this peer as ready for. Null until the peer has read its entry.
             */
            ready_for_protocol?: number | null;
            /** @description Whether the registry seems not to have this peer: it has been revoked, or is not enrolled yet. */
            revoked: boolean;
            /** @description Null unless one of `days_left` is under 30. */
            room_warning?: string | null;
            /** @description The log's root at that height, in hex. */
            root: string;
            /** Format: int32 */
            round: number;
            /**
             * @description Whether this peer has caught up, and answers for all of its shards. Until it has, `height` may be lower than
             *     it was before the peer started.
             */
            serving: boolean;
            /** @description The shards that it is to keep. */
            shards: number[];
            stuck?: components["schemas"]["Stuck"] | null;
            /** @description What is wrong with this peer itself, such as a full disk. */
            trouble?: string | null;
            /** @description The shards that no present keeper has, as far as a member of the pool can tell. Any other peer lists none. */
            unreadable_shards: number[];
        };
        Stop: {
            appointment: components["schemas"]["Appointment"];
        };
        /**
         * @description What was done to make a stop match.
         * @enum {string}
         */
        StopChange: "booked" | "moved" | "edited" | "cancelled" | "none";
        /** @description What a stop is to be: a booking, whose load the path names. Details and private fields that are left out are removed. */
        StopRequest: {
            /** @description The id of the appointment to adopt, if the stop has none and its load has several there. */
            adopt?: string | null;
            /** @description Sealed to this broker and the facility's owner. */
            details?: {
                [key: string]: unknown;
            } | null;
            /** @description Without it, any door will do. */
            door?: string | null;
            /** @example ORD-17 */
            facility: string;
            /** @description Move it even if that gives up an approval, or makes a request of a firm booking. */
            give_up_approval?: boolean;
            /**
             * Format: int32
             * @description With it, a new appointment is `held` for so long. Without it, one that is held is confirmed.
             */
            hold_seconds?: number | null;
            /** @description With it, any start from `start` to this will do. */
            latest_start?: string | null;
            load_type?: string | null;
            /**
             * Format: int32
             * @description It may be left out if there is a `load_type`.
             * @example 90
             */
            minutes?: number;
            /** @description Fields that only this broker can read, such as rates. */
            private?: {
                [key: string]: unknown;
            } | null;
            /**
             * @description Ask for this time even though the facility's owner has evicted, moved or stranded the appointment that had it. After a
             *     visit that is over, book another.
             */
            rebook?: boolean;
            /** @description Book it beside any appointments of its load there that are no stop's, and that it does not describe. */
            second_door?: boolean;
            /**
             * @description RFC 3339, with any offset.
             * @example 2027-01-04T08:00:00-06:00
             */
            start: string;
        };
        /** @description Pallets that this broker has on a run whose owner is no longer in the federation, has left them off the run, or has evicted them. */
        StrandedSpace: {
            day: string;
            /** @description Present, as true, if the owner took some or all of the pallets back. `space` has those that are left. */
            evicted?: boolean;
            /**
             * Format: int64
             * @description The certified height that was read, or that of the eviction.
             */
            height: number;
            space: components["schemas"]["Space"];
            trailer: string;
        };
        Stuck: {
            /** @description Those of them that are up, and do not vote because their data is old, lost or a copy. */
            abstaining: string[];
            /** @description Whether only its date makes the newest block old. The peer has then just started or is catching up, or its clock is fast. */
            may_be_moving?: boolean;
            /** @description The names of the peers that the log is waiting for. */
            waiting_for: string[];
            why: string;
        };
        /** @description A token without its secret. */
        Token: {
            /** @description In RFC 3339. */
            created: string;
            /** @description When it stops working, in RFC 3339. */
            expires_at?: string | null;
            name: string;
            scope: components["schemas"]["Scope"];
        };
        /** @description Every named token, in order of name. */
        TokenList: {
            tokens: components["schemas"]["Token"][];
        };
        /** @description A run's line in the list of a day's runs. */
        TrailerEntry: {
            owner: string;
            /** Format: int32 */
            pallets: number;
            trailer: string;
        };
        /** @description A trailer's run on one day, and who has space on it. */
        TrailerRun: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            bookings: components["schemas"]["Space"][];
            day: string;
            /**
             * Format: int32
             * @description How many of the pallets are unsold.
             */
            free: number;
            /**
             * Format: int64
             * @description The certified height that was read.
             */
            height: number;
            owner: string;
            /** Format: int32 */
            pallets: number;
            /** @description The trailer, as it was spelled when the run was made. */
            trailer: string;
            /**
             * Format: int64
             * @description What a change of the run's size `replaces`. Bookings leave it as it is. The answer to a change shows the run as
             *     that change left it.
             */
            version: number;
        };
        /** @description Every run on one day, in order of trailer. */
        TrailerRuns: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            day?: string;
            /** Format: int64 */
            height: number;
            trailers: components["schemas"]["TrailerEntry"][];
        };
        Transaction: {
            /**
             * @description The `federation` that came with `read_height`. If it is not this one, the answer is 409. So it is without one,
             *     after a restore or a recovery that may have lost blocks.
             */
            federation?: string | null;
            /**
             * @description In place of `reads` and `read_height`: the `version` that each of these keys must still be at, however long ago it was
             *     read, or null if the key must hold no value. Otherwise the result is `skipped`, and the outcome is `conflict`.
             */
            if?: {
                [key: string]: components["schemas"]["Condition"];
            } | null;
            /**
             * Format: int64
             * @description The height that `reads` were read at. Without it or `if`, `writes` are made whatever the keys hold now.
             */
            read_height?: number | null;
            /** @description Keys, and folders (which end in a slash), that must not have changed since. */
            reads?: string[];
            writes?: {
                [key: string]: components["schemas"]["Write"];
            };
        } | {
            if?: null;
            read_height: number;
        } | {
            read_height?: null;
            reads?: unknown;
            writes: unknown;
        };
        /** @description What is to be booked together, all or nothing. That is ten bookings at most. */
        TripRequest: {
            appointments: components["schemas"]["AppointmentRequest"][];
            space?: components["schemas"]["TripSpace"] | null;
        };
        /** @description Pallets on one run of a trailer. */
        TripSpace: {
            /** @example 2027-01-04 */
            day: string;
            details?: {
                [key: string]: unknown;
            } | null;
            /** @description Without it, the first appointment's. */
            load?: string | null;
            /**
             * Format: int32
             * @example 4
             */
            pallets: number;
            /** @example T7 */
            trailer: string;
        };
        Upgrade: {
            /** @description Whether a resolution has forced the switch, which is not fixed yet. */
            forced: boolean;
            /** @description When the log will switch, in words. */
            outlook: string;
            /**
             * Format: int64
             * @description Until when a resolution has put the switch off, in Unix milliseconds by the log's clock.
             */
            postponed_until?: number | null;
            /**
             * Format: int32
             * @description The protocol version that comes next.
             */
            protocol: number;
            readiness?: components["schemas"]["Readiness"] | null;
            /**
             * Format: int64
             * @description The first height under that version. Null until the switch is fixed.
             */
            switch_height?: number | null;
        };
        /** @description Where an owner wants a visitor's appointment. It gives at least one of `start`, `door` and `minutes`. */
        VisitMove: {
            /**
             * @description The day on which it starts now. Only that day is then searched, which is quicker at a busy facility.
             * @default null
             */
            day?: string | null;
            /**
             * @description Without it, the present door if that is free, and else the first that is. A running visit keeps its door.
             * @default null
             */
            door?: string | null;
            /**
             * @description The broker that booked it. That is needed only if a modified client has copied the id.
             * @default null
             */
            holder?: string | null;
            /**
             * Format: int32
             * @description Without it, as long as before.
             * @default null
             */
            minutes?: number | null;
            /**
             * @description Up to 200 bytes, which are sealed to the owner and the holder.
             * @default null
             */
            reason?: string | null;
            /**
             * Format: int64
             * @description The appointment's `version` when it was read. If it has changed since, the move is refused.
             * @default null
             */
            replaces?: number | null;
            /**
             * @description RFC 3339, with any offset. It may be the start of the present slot. Without it, the start stays.
             * @default null
             * @example 2027-01-04T10:00:00-06:00
             */
            start?: string | null;
        };
        /** @description The requests that wait for a facility's owner. */
        Waiting: {
            /**
             * Format: int64
             * @description The date of the block that was read, in Unix milliseconds by the log's clock.
             */
            block_time?: number;
            /**
             * Format: int64
             * @description The certified height at which the count is proved.
             */
            height: number;
            /** @description How many there are, on any day. */
            waiting: number;
        };
        /** @description A webhook, and how far it has got. */
        Webhook: {
            /**
             * Format: int64
             * @description The receiver has taken every change up to this height.
             */
            delivered_through: number;
            /** @description Why the next change has not been delivered. Null while all is well. */
            error?: string | null;
            /** @description The facility whose visitors it follows. */
            facility?: string | null;
            name: string;
            /** @description What the receiver checks signatures with. It is shown only when it is new. */
            secret?: string | null;
            url: string;
        };
        /** @description Every webhook, in order of name. */
        WebhookList: {
            webhooks: components["schemas"]["Webhook"][];
        };
        Write: components["schemas"]["Content"] | null;
        Written: {
            by?: components["schemas"]["Author"] | null;
            /** Format: int64 */
            height: number;
            id: string;
            /**
             * Format: int32
             * @description The transaction's place in its block.
             */
            index: number;
            /**
             * Format: int64
             * @description The block's time, in Unix milliseconds.
             */
            time: number;
            value?: components["schemas"]["Content"] | null;
            writer: string;
        };
    };
    responses: never;
    parameters: never;
    requestBodies: never;
    headers: never;
    pathItems: never;
}
export type $defs = Record<string, never>;
export interface operations {
    metrics: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Prometheus text */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/plain": string;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    add: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Addition"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Answer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    book_batch: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["BatchRequest"];
            };
        };
        responses: {
            /** @description What became of each row */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Batch"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Some rows may be booked: send it again */
            504: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    appointment_changes: {
        parameters: {
            query?: {
                /** @description Start with the changes after this event's id, or after this height. Without it, start now. */
                from?: string;
                /**
                 * @description Also send an event with no changes, and with `caught_up`, once every change that was saved before this request has been
                 *     sent, and every 15 s from then on. Its id is a newer place to resume from.
                 */
                progress?: boolean;
            };
            header?: {
                /** @description Takes the place of `from` */
                "Last-Event-ID"?: string;
            };
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Events */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/event-stream": {
                        data: string;
                        /** @enum {unknown} */
                        event: "changes" | "displaced" | "notice" | "error";
                        id?: string;
                    };
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_appointments: {
        parameters: {
            query?: {
                /**
                 * @description Those that start on this day, by each facility's own clocks.
                 * @example 2027-01-04
                 */
                day?: string;
                /**
                 * @description Those that start on this day or later. It cannot go with `day`.
                 * @example 2027-01-04
                 */
                from?: string;
                /**
                 * @description Those that start on this day or earlier. It cannot go with `day`.
                 * @example 2027-01-08
                 */
                to?: string;
                /** @description Those at this facility. */
                facility?: string;
                /** @description Those that carry this load, or one that a booking would take for it: `l 48` finds `L-0048`. */
                load?: string;
                /**
                 * @description Those with this text in their load, or in any value of their `details` or `private`. Case and the spaces around it
                 *     do not count. Also those that it would find as a `load`.
                 */
                q?: string;
                /** @description Those in this state. */
                state?: "booked" | "held" | "requested" | "queued" | "lapsed" | "cancelled" | "evicted" | "arrived" | "completed" | "no_show";
                /** @description Also those that were cancelled, and holds that have lapsed. */
                cancelled?: boolean;
                /** @description Also those that began before `day` or `from`, and run into that day. */
                overnight?: boolean;
                /** @description In place of pages, all that are found in one answer, of one height. It cannot go with `limit`. */
                all?: boolean;
                /** @description The most in one page. Without it a page has 200, but a search by only `day`, `load` and `state` is not paged. */
                limit?: number;
                /** @description The `next` of the page before. */
                after?: string;
                /** @description In a list across facilities, name those that cannot be read in `unread`, and list the rest. Without it, such a list fails. */
                partial?: boolean;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Earliest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Appointments"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    book_appointment: {
        parameters: {
            query?: {
                /** @description Also look for other appointments of the same load at that time, at any facility. The answer then takes longer. */
                warn?: boolean;
            };
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["AppointmentRequest"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    get_appointment: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The appointment */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Appointment"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    cancel_appointment: {
        parameters: {
            query?: {
                /**
                 * @description The appointment's `version` when it was read. If it has been moved since, the answer is 409. Its `sequence` does as
                 *     well, unless the federation began with a recovery or a restore.
                 */
                replaces?: number | null;
            };
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    edit_appointment: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["LoadChanges"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    confirm_appointment: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    appointment_history: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Oldest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["AppointmentHistory"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    move_appointment: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["MoveRequest"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    appointment_receipt: {
        parameters: {
            query?: {
                /** @description The height of a revision in the appointment's history. Without it, the newest. */
                height?: number;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The file */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/octet-stream": unknown;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_barred: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Their names */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Barred"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    bar: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                broker: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    lift_bar: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                broker: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    block: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                height: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The block */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Block"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    book: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Booking"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Answer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    calendar: {
        parameters: {
            query?: {
                /**
                 * @description In place of the `Authorization` header. A URL ends up in logs, so only a token of scope `calendar` gets the
                 *     appointments.
                 */
                token?: string;
                /** @description Only this facility's appointments. */
                facility?: string;
                /** @description Every broker's appointments at `facility`, which this broker must own. */
                visitors?: boolean;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The feed */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "text/calendar": string;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_facilities: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description All of them */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Facilities"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    get_facility: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The facility */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Facility"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    put_facility: {
        parameters: {
            query?: {
                /** @description Save the plan even if it does not allow some appointments that are booked. The answer lists them. */
                strand?: boolean;
                /** @description The `version` that was read, or `none` to make something new. If that is no longer so, the answer is 409. */
                replaces?: string;
            };
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Plan"];
            };
        };
        responses: {
            /** @description The facility, saved */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Facility"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description It may still be saved: send it again */
            504: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    change_facility: {
        parameters: {
            query?: {
                /** @description Save the plan even if it does not allow some appointments that are booked. The answer lists them. */
                strand?: boolean;
                /** @description The `version` that was read, or `none` to make something new. If that is no longer so, the answer is 409. */
                replaces?: string;
            };
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["PlanChanges"];
            };
        };
        responses: {
            /** @description The facility, saved */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Facility"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description It may still be saved: send it again */
            504: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    visit_changes: {
        parameters: {
            query?: {
                /** @description Start with the changes after this event's id, or after this height. Without it, start now. */
                from?: string;
                /**
                 * @description Also send an event with no changes, and with `caught_up`, once every change that was saved before this request has been
                 *     sent, and every 15 s from then on. Its id is a newer place to resume from.
                 */
                progress?: boolean;
            };
            header?: {
                /** @description Takes the place of `from` */
                "Last-Event-ID"?: string;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Events */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/event-stream": {
                        data: string;
                        /** @enum {unknown} */
                        event: "changes" | "displaced" | "notice" | "error";
                        id?: string;
                    };
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_visits: {
        parameters: {
            query?: {
                /**
                 * @description Those that start on this day, by each facility's own clocks.
                 * @example 2027-01-04
                 */
                day?: string;
                /**
                 * @description Those that start on this day or later. It cannot go with `day`.
                 * @example 2027-01-04
                 */
                from?: string;
                /**
                 * @description Those that start on this day or earlier. It cannot go with `day`.
                 * @example 2027-01-08
                 */
                to?: string;
                /** @description Those at this facility. */
                facility?: string;
                /** @description Those that carry this load, or one that a booking would take for it: `l 48` finds `L-0048`. */
                load?: string;
                /**
                 * @description Those with this text in their load, or in any value of their `details` or `private`. Case and the spaces around it
                 *     do not count. Also those that it would find as a `load`.
                 */
                q?: string;
                /** @description Those in this state. */
                state?: "booked" | "held" | "requested" | "queued" | "lapsed" | "cancelled" | "evicted" | "arrived" | "completed" | "no_show";
                /** @description Also those that were cancelled, and holds that have lapsed. */
                cancelled?: boolean;
                /** @description Also those that began before `day` or `from`, and run into that day. */
                overnight?: boolean;
                /** @description In place of pages, all that are found in one answer, of one height. It cannot go with `limit`. */
                all?: boolean;
                /** @description The most in one page. Without it a page has 200, but a search by only `day`, `load` and `state` is not paged. */
                limit?: number;
                /** @description The `next` of the page before. */
                after?: string;
                /** @description In a list across facilities, name those that cannot be read in `unread`, and list the rest. Without it, such a list fails. */
                partial?: boolean;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Earliest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Appointments"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    get_visit: {
        parameters: {
            query?: {
                /** @description The broker that booked it. */
                holder?: string;
                /** @description The day on which it starts. Only that day is then read. */
                day?: string;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
                appointment: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The appointment */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Appointment"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    move_visit: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
                appointment: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["VisitMove"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    set_state: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
                appointment: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Ruling"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    facility_changes: {
        parameters: {
            query?: {
                /** @description Start with the changes after this event's id, or after this height. Without it, start now. */
                from?: string;
            };
            header?: {
                /** @description Takes the place of `from` */
                "Last-Event-ID"?: string;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Events */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/event-stream": {
                        data: string;
                        /** @enum {unknown} */
                        event: "changes" | "displaced" | "notice" | "error";
                        id?: string;
                    };
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    facility_day: {
        parameters: {
            query: {
                /**
                 * @description By each facility's own clocks.
                 * @example 2027-01-04
                 */
                day: string;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Doors against time */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FacilityDay"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    evict_broker: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["EvictionRequest"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    free_doors: {
        parameters: {
            query: {
                /**
                 * @description By the facility's clocks.
                 * @example 2027-01-04
                 */
                day: string;
                /** @description Without it, one slot. */
                minutes?: number;
                /** @description The id of an appointment that is to be moved. Its own door and time then count as free. */
                moving?: string;
                /** @description Only the doors that suit this type of load, for its length. */
                load_type?: string;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Earliest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreeDoors"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    report: {
        parameters: {
            query: {
                /**
                 * @description The first day, by the facility's clocks.
                 * @example 2027-01-04
                 */
                from: string;
                /** @description The last day, at most 365 days later. Without it, the first. */
                to?: string;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A line for each broker */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Report"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    report_csv: {
        parameters: {
            query: {
                /**
                 * @description The first day, by the facility's clocks.
                 * @example 2027-01-04
                 */
                from: string;
                /** @description The last day, at most 365 days later. Without it, the first. */
                to?: string;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description A row for each broker */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "text/csv": string;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    visits_csv: {
        parameters: {
            query: {
                /**
                 * @description The first day, by each facility's own clocks.
                 * @example 2027-01-04
                 */
                from: string;
                /** @description The last day. Without it, the first. */
                to?: string;
                /** @description How long a visit may take before it is detained. Without it, 120. */
                free_minutes?: number;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Earliest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "text/csv": string;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    count_waiting: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The count */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Waiting"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    folder: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Read at exactly this height, which must be one of the last 64 unless `after` is given. */
                height?: number;
                /** @description Start after this key. */
                after?: string;
                /** @description The most rows to return. A page may end sooner. */
                limit?: number;
                /** @description Only the keys whose names start with this. A key's name is what follows its last slash */
                prefix?: string;
                /** @description Only this name and later ones, in the order of their UTF-8 bytes */
                start?: string;
                /** @description Only the names before this one */
                end?: string;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                /** @example dock/ORD-17/2027-01-04/ */
                folder: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description One page, proved complete */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Listing"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    governance: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What is being decided */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Governance"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    health: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description It is healthy */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Health"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description The log is stuck or closed, a shard cannot be read, or this peer has stopped or is revoked */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Health"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    history: {
        parameters: {
            query?: {
                /** @description Start after this height. */
                after?: number;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                /** @example dock/ORD-17/2027-01-04/0800 */
                key: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description One page */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["History"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    key: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Read at exactly this height, which must be one of the last 64. */
                height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                /** @example dock/ORD-17/2027-01-04/0800 */
                key: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What was proved */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Reading"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    get_stop: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                /**
                 * @description Case, separators and leading zeros do not count.
                 * @example L123
                 */
                load: string;
                /**
                 * @description Whatever tells the load's stops apart, as in `1` or `pickup`.
                 * @example 1
                 */
                stop: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The stop */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Stop"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    put_stop: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                /**
                 * @description Case, separators and leading zeros do not count.
                 * @example L123
                 */
                load: string;
                /**
                 * @description Whatever tells the load's stops apart, as in `1` or `pickup`.
                 * @example 1
                 */
                stop: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["StopRequest"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    cancel_stop: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                /**
                 * @description Case, separators and leading zeros do not count.
                 * @example L123
                 */
                load: string;
                /**
                 * @description Whatever tells the load's stops apart, as in `1` or `pickup`.
                 * @example 1
                 */
                stop: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    me: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The caller */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Me"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    move_booking: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Move"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Answer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    outcome: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                ticket: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Answer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    proofs: {
        parameters: {
            query: {
                /** @description The later block's height. */
                under: number;
            };
            header?: never;
            path: {
                height: number;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Both proofs */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Proofs"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    keys: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number | null;
                /** @description Read at exactly this height, which must be one of the last 64. */
                height?: number | null;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Keys"];
            };
        };
        responses: {
            /** @description What was proved */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Readings"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    receipt: {
        parameters: {
            query?: {
                /** @description The height of the write. Without it, the newest. */
                height?: number;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                /** @example dock/ORD-17/2027-01-04/0800 */
                key: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The file */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/octet-stream": unknown;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    release: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Held"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Answer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    status: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The status */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Status"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    stranded_appointments: {
        parameters: {
            query?: {
                /** @description Name the facilities that cannot be read in `unread`, and list the rest. Without it, such a list fails. */
                partial?: boolean;
                /** @description Also list what else has changed unasked: an owner's moves, no-shows, and holds that have lapsed. */
                unasked?: boolean;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Earliest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Appointments"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_tokens: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The tokens */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["TokenList"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    create_token: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["NewToken"];
            };
        };
        responses: {
            /** @description The token */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Issued"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    revoke_token: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                name: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The token that was revoked */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Revoked_Token"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_trailers: {
        parameters: {
            query: {
                /**
                 * @description By each facility's own clocks.
                 * @example 2027-01-04
                 */
                day: string;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description All of them */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["TrailerRuns"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    get_trailer: {
        parameters: {
            query?: {
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path: {
                id: string;
                day: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The run */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["TrailerRun"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    put_trailer: {
        parameters: {
            query?: {
                /** @description The `version` that was read, or `none` to make something new. If that is no longer so, the answer is 409. */
                replaces?: string;
            };
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
                day: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Capacity"];
            };
        };
        responses: {
            /** @description The run, saved */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["TrailerRun"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description It may still be saved: send it again */
            504: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    evict_space: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
                day: string;
                broker: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    book_space: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
                day: string;
            };
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["SpaceRequest"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    release_space: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path: {
                id: string;
                day: string;
                booking: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    transact: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["Transaction"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Answer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    book_trip: {
        parameters: {
            query?: never;
            header?: {
                /**
                 * @description Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
                 *     nothing more and gives the first result or refusal. After a restore, or once the key that wrote it has been
                 *     revoked, a result that no row bears out is `unknown`. With another body it is refused. A gateway that cannot learn
                 *     how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
                 *     repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
                 *     double quotes, and cannot be empty.
                 */
                "Idempotency-Key"?: string | null;
            };
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["TripRequest"];
            };
        };
        responses: {
            /** @description What became of it */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["FreightAnswer"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    appointments_csv: {
        parameters: {
            query: {
                /**
                 * @description The first day, by each facility's own clocks.
                 * @example 2027-01-04
                 */
                from: string;
                /** @description The last day. Without it, the first. */
                to?: string;
                /** @description How long a visit may take before it is detained. Without it, 120. */
                free_minutes?: number;
                /** @description Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused. */
                min_height?: number;
                /** @description Prove the read fresh, or refuse it, even though it names a `min_height`. */
                fresh?: boolean;
            };
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Earliest first */
            200: {
                headers: {
                    /** @description The date of the block that was read, in Unix milliseconds by the log's clock. */
                    "harborline-block-time"?: number;
                    [name: string]: unknown;
                };
                content: {
                    "text/csv": string;
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    watch: {
        parameters: {
            query?: {
                /** @description Start with the changes after this event's id, or after this height. Without it, start now. */
                from?: string;
                /** @description Only the keys whose names start with this. A key's name is what follows its last slash */
                prefix?: string;
                /** @description Only this name and later ones, in the order of their UTF-8 bytes */
                start?: string;
                /** @description Only the names before this one */
                end?: string;
            };
            header?: {
                /** @description Takes the place of `from` */
                "Last-Event-ID"?: string;
            };
            path: {
                /**
                 * @description A key, or a folder with its final slash
                 * @example dock/ORD-17/2027-01-04/
                 */
                path: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description Events */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "text/event-stream": {
                        data: string;
                        /** @enum {unknown} */
                        event: "changes" | "displaced" | "notice" | "error";
                        id?: string;
                    };
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    list_webhooks: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The webhooks */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["WebhookList"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    add_webhook: {
        parameters: {
            query?: never;
            header?: never;
            path?: never;
            cookie?: never;
        };
        requestBody: {
            content: {
                "application/json": components["schemas"]["NewWebhook"];
            };
        };
        responses: {
            /** @description The webhook, with its secret */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Webhook"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    remove_webhook: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                name: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The webhook that was removed */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Revoked_Webhook"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    resume_webhook: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                name: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The webhook */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Webhook"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
    rotate_webhook: {
        parameters: {
            query?: never;
            header?: never;
            path: {
                name: string;
            };
            cookie?: never;
        };
        requestBody?: never;
        responses: {
            /** @description The webhook, with its new secret */
            200: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Webhook"];
                };
            };
            /** @description Nothing changed: the request is well formed, but does not fit what the log holds */
            409: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: try again */
            503: {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
            /** @description Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. So it is if its head cannot be read */
            "4XX": {
                headers: {
                    [name: string]: unknown;
                };
                content: {
                    "application/json": components["schemas"]["Problem"];
                };
            };
        };
    };
}
