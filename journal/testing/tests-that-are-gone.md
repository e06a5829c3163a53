# The 70 tests of 882db9df whose names had gone

A model matched each to a successor or to a removed feature, as part of [the restoring of eased tests](eased-tests-restored.md). Three had neither. They are back, and pass.
Most successors were matched by name, by the commit that removed the old test, and by the likeness of their text. About a dozen were read in full then, and [the others since](eased-tests-checked.md#tests-whose-names-had-gone).

The test of a rival's deletions now has them before the switch, and the making after it. A name that was deleted 32 times used to be refused, and can now be made and booked. One that was deleted 33 times is refused.

| test of 882db9df | what became of it |
| --- | --- |
| `a_cut_lets_in_no_surge_of_writes_and_does_not_outlast_them` | `a_limit_lets_in_no_surge_and_leaves_nothing_behind_once_it_is_lifted` |
| `there_is_a_gap_while_most_answers_are_late_and_none_for_a_few_or_old_ones` | `neither_distance_nor_one_silent_shard_is_lag_and_a_queue_is_until_reads_stop` |
| `a_peer_that_was_near_is_taken_to_be_far_only_after_a_minute_of_steady_answers` | Removed with the client's guess of each peer's distance, in 7e05b9b9 |
| `distance_is_not_taken_for_a_queue` | `neither_distance_nor_one_silent_shard_is_lag_and_a_queue_is_until_reads_stop` |
| `a_third_of_the_batchers_cannot_make_a_federation_seem_busy` | `liars_that_admit_nothing_take_away_only_their_own_part`, `half_of_the_servers_limit_nothing_once_the_others_have_answered` |
| `a_rivals_false_record_does_not_show_it_at_a_door_that_another_held` | No cell can be written now. `a_rivals_later_claim_hides_no_appointment_whenever_it_is_made`, `an_old_cell_that_no_plan_allowed_disputes_no_appointment` |
| `a_rivals_write_within_a_past_appointment_does_not_hide_it_at_a_door_that_has_come_back` | No cell can be written now. `a_rivals_later_claim_hides_no_appointment_whenever_it_is_made`, `an_old_cell_that_no_plan_allowed_disputes_no_appointment` |
| `a_rivals_cell_of_the_other_length_hides_no_appointment_whenever_it_is_written` | `a_rivals_later_claim_hides_no_appointment_whenever_it_is_made` |
| `a_crowded_move_is_a_conflict_only_if_it_wrote_no_cell` | `a_move_that_a_colleague_overtakes_is_a_conflict_and_has_written_nothing` |
| `a_crowded_move_that_is_too_large_ends_the_same_when_it_is_repeated` | Removed with cells: a move is one transaction. `a_move_that_version_1_refused_after_rewriting_cells_is_still_refused_in_the_same_words` keeps the stored answers |
| `a_crowded_move_that_is_not_saved_has_written_no_cell` | Removed with cells: a move is one transaction. `a_move_that_version_1_refused_after_rewriting_cells_is_still_refused_in_the_same_words` keeps the stored answers |
| `a_crowded_move_that_is_held_up_until_its_door_has_come_back_leaves_the_past_day_as_it_was` | `a_move_that_is_held_up_until_its_door_has_come_back_leaves_the_past_day_as_it_was` |
| `cells_that_overlap_are_both_shown_as_disputed_if_their_plan_is_not_had` | `a_cell_keeps_the_length_that_it_was_booked_with_and_cells_that_overlap_are_both_disputed`, `a_rivals_overlap_does_not_hold_up_a_day_whose_old_plan_is_in_a_block_that_no_one_gives` |
| `a_read_that_names_a_min_height_is_not_answered_from_a_block_that_is_over_a_minute_old` | An expected failure, removed with its promise in b92aec29. `in_a_long_stall_a_read_with_a_min_height_gives_its_date_and_a_fresh_one_fails` |
| `readers_share_a_proof_and_one_who_comes_later_waits_for_the_next` | `readers_share_a_proof_and_one_who_comes_later_has_another_nonce` |
| `freight_is_not_said_to_lack_its_namespaces_on_an_old_registry_unless_a_height_is_named` | Removed in 5d7d5ced: freight needs no namespace |
| `every_spelling_of_a_time_has_the_same_keys` | `every_spelling_of_a_time_has_the_same_minutes` |
| `a_move_that_may_have_written_cells_has_failed_and_gets_no_status_that_says_it_wrote_nothing` | Removed with cells: a move is one transaction. `a_move_that_version_1_refused_after_rewriting_cells_is_still_refused_in_the_same_words` keeps the stored answers |
| `a_height_is_taken_if_it_is_the_lowest_at_which_the_reads_were_served` | Removed in a66f2d32: gateways no longer guess which log a read was of |
| `a_read_is_remembered_while_the_window_covers_it_and_there_is_room` | Removed in a66f2d32: gateways no longer guess which log a read was of |
| `a_stolen_peer_cannot_hand_its_brokers_facility_to_a_rival_for_good` | `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` |
| `a_stolen_peer_cannot_hand_over_a_facility_by_deleting_its_deed_too` | `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` |
| `no_load_is_sealed_to_a_rival_that_has_taken_a_deleted_name_by_a_plain_write` | `no_history_of_a_name_seals_a_load_to_a_rival_or_loses_a_booking_in_a_restore`, `no_load_is_sealed_to_a_rival_that_took_a_deleted_name_before_the_switch` |
| `no_load_is_sealed_to_a_rival_that_has_taken_a_deleted_deed_too` | `no_history_of_a_name_seals_a_load_to_a_rival_or_loses_a_booking_in_a_restore`, `no_load_is_sealed_to_a_rival_that_took_a_deleted_name_before_the_switch` |
| `no_load_is_sealed_to_a_rival_by_a_deed_that_is_later_than_the_plan` | `no_load_is_sealed_to_a_rival_with_a_late_deed`, `no_load_is_sealed_to_a_rival_with_a_late_deed_however_often_it_writes_the_plan` |
| `a_facility_that_was_deleted_before_a_restore_is_still_its_makers` | `a_name_is_still_its_makers_after_a_restore`, `no_load_is_sealed_to_a_rival_that_took_a_deleted_plan_and_deed_before_a_restore` |
| `a_steward_that_evicts_a_rival_takes_nothing_from_the_maker` | Removed: no steward can free a name, as `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` shows |
| `a_maker_whose_name_a_steward_has_freed_cannot_take_it_back_from_the_next` | Removed: no steward can free a name, as `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` shows |
| `a_steward_frees_a_name_that_it_made_itself` | Removed: no steward can free a name, as `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` shows |
| `a_steward_frees_a_name_whose_deed_was_written_over_32_times` | Removed: no steward can free a name, as `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` shows |
| `no_facility_is_made_that_a_rivals_earlier_deletions_would_keep_from_being_booked` | **Brought back.** It had neither |
| `no_facility_is_made_under_a_name_whose_deed_a_rival_once_wrote` | **Brought back.** It had neither |
| `a_broker_gets_back_a_facility_whose_name_a_rival_has_taken_by_a_plain_write` | An expected failure. No plain write can take a name now: `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` |
| `a_token_that_books_cannot_hand_its_brokers_facility_or_run_to_a_rival` | `a_token_that_books_cannot_hand_its_brokers_facility_or_run_to_a_rival_before_the_switch` |
| `a_past_day_still_shows_its_appointments_after_the_slot_length_changes` | `no_run_of_edits_gives_a_door_twice_or_changes_what_the_day_shows`, `a_past_day_is_shown_as_it_was_booked_at_a_door_that_has_come_back_with_other_cells` |
| `a_plan_that_is_deleted_and_made_again_with_other_cells_gives_no_door_twice` | `a_plan_with_another_slot_length_gives_no_door_twice`, `a_facility_that_was_deleted_with_its_deed_and_is_made_again_gives_no_door_twice` |
| `a_rival_gets_no_receipt_that_verifies_for_a_door_that_another_broker_holds` | `a_rival_gets_no_receipt_for_a_door_by_copying_another_brokers_record`, `a_receipt_of_version_1_needs_all_of_its_cells_and_the_plan_that_its_facility_had_then` |
| `a_receipt_says_which_door_and_time_it_proves_and_fails_unless_it_has_all_of_their_cells` | `a_receipt_says_which_door_and_time_it_proves_and_between_which_heights` |
| `a_rival_gets_no_receipt_that_verifies_for_ten_minutes_in_cells_that_the_facility_does_not_use` | `a_receipt_of_version_1_needs_all_of_its_cells_and_the_plan_that_its_facility_had_then` |
| `a_receipt_is_held_to_the_plan_that_its_facility_had_when_it_was_booked` | `a_receipt_of_version_1_needs_all_of_its_cells_and_the_plan_that_its_facility_had_then` |
| `an_appointments_receipt_proves_a_plan_from_before_a_recovery` | `an_appointments_receipt_proves_a_door_from_before_a_recovery_and_names_its_generation` |
| `an_appointment_at_no_door_holds_up_a_slot_length_only_until_its_door_is_left_out` | `an_appointment_keeps_all_of_its_time_whatever_becomes_of_the_slots_and_the_doors` |
| `a_rivals_cell_at_no_door_does_not_fix_the_slot_length_for_good` | `a_rivals_claim_at_no_door_does_not_fix_the_slot_length_for_good` |
| `a_cancellation_that_was_cut_short_goes_on_and_frees_no_cell_that_has_been_booked_since` | `a_cancellation_that_was_cut_short_is_whole_and_its_repeat_frees_nothing_that_has_been_booked_since` |
| `a_day_shows_a_stranded_appointment_that_is_moved_to_cells_of_another_length_while_the_day_is_read` | `a_day_shows_a_stranded_appointment_that_is_moved_to_slots_of_another_length_while_the_day_is_read`, now restored |
| `a_day_shows_a_stranded_appointment_whose_record_is_deleted_while_the_day_is_read` | **Brought back.** It had neither |
| `an_appointment_is_held_to_the_cells_of_its_own_height` | `an_appointment_is_held_to_the_claims_of_its_own_height` |
| `a_run_that_is_deleted_or_spoilt_and_made_again_keeps_all_that_is_sold` | `a_run_that_its_owner_spoils_or_shrinks_by_hand_keeps_all_that_is_sold` |
| `a_run_whose_name_the_steward_has_freed_keeps_all_that_is_sold` | Removed: no steward can free a name, as `no_stolen_peer_rival_or_steward_can_hand_over_a_name_or_redirect_its_loads` shows |
| `a_run_that_was_deleted_with_its_deed_before_a_restore_keeps_all_that_is_sold` | `a_run_that_was_deleted_under_version_1_keeps_all_that_is_sold` |
| `an_appointment_takes_at_most_one_more_round_trip_than_a_key` | `an_appointment_takes_no_more_round_trips_than_a_key` |
| `a_facility_whose_deed_was_deleted_can_be_booked_though_the_old_blocks_are_gone` | `a_facility_whose_deed_a_thief_went_for_can_be_booked_though_the_old_blocks_are_gone` |
| `a_watch_that_resumes_over_an_imported_row_says_at_once_that_it_cannot_tell_who_held_it` | `a_watch_that_resumes_over_an_imported_row_says_at_once_that_it_was_displaced` |
| `another_version_is_named_as_newer_or_older` | `both_ends_agree_on_the_newest_version_that_they_share_or_name_the_other_as_newer_or_older` |
| `a_replaced_peer_is_needed_while_30_places_lack_more_of_a_damaged_epoch_than_it` | `a_replaced_peer_is_needed_while_30_places_lack_a_former_epoch_that_it_holds_whole`. A damaged epoch is now handed over |
| `a_later_holder_of_a_damaged_epoch_is_not_crowded_out_though_its_broker_has_no_room` | Since 915b6e72 a holder pushes its pieces, and does not go by its heirs' reports. `a_block_is_sent_unless_134_places_say_that_they_have_rebuilt_it` |
| `a_holder_that_has_not_been_heard_is_needed_while_its_places_are_between_heirs` | Since 915b6e72 a holder pushes its pieces, and does not go by its heirs' reports. `a_block_is_sent_unless_134_places_say_that_they_have_rebuilt_it` |
| `a_replaced_holder_of_a_damaged_epoch_is_needed_until_a_quorum_has_heard_it` | Since 915b6e72 a holder pushes its pieces, and does not go by its heirs' reports. `a_block_is_sent_unless_134_places_say_that_they_have_rebuilt_it` |
| `a_block_has_been_handed_on_once_a_quorum_of_places_has_reported_it` | `a_block_is_handed_over_once_134_places_have_it_and_not_133_whatever_the_others_say` |
| `many_voters_win_a_broker_few_batchers_and_cost_no_other_broker_any` | `many_voters_win_a_broker_no_more_of_the_batchers_than_its_stake` |
| `liars_with_under_a_third_of_the_stake_are_not_most_of_the_batchers` | `liars_with_under_a_third_of_the_stake_do_not_have_most_of_the_batchers_stake`, `liars_that_are_most_of_the_batchers_by_number_cost_a_query_only_one_wait` |
| `a_holder_that_has_a_block_only_after_it_has_answered_is_not_taken_to_lack_it` | Since 915b6e72 a holder pushes its pieces, and does not go by its heirs' reports. `a_block_is_sent_unless_134_places_say_that_they_have_rebuilt_it` |
| `brokers_in_league_with_a_flood_at_most_double_the_queue` | `brokers_in_league_with_a_flood_do_not_lengthen_the_queue` |
| `every_enrolled_key_and_root_key_has_room_for_one_proof_of_freshness_ahead_of_its_brokers_queue` | `a_proof_of_freshness_or_a_heartbeat_waits_for_none_of_its_keys_bookings` |
| `a_keys_room_for_a_proof_of_freshness_holds_one_at_a_time` | `a_flood_of_proofs_of_freshness_wins_no_more_room_than_bookings_would` |
| `an_old_queue_refuses_its_broker_though_a_proof_of_freshness_has_gone_ahead_of_it` | `a_proof_of_freshness_that_goes_ahead_hides_neither_the_queues_age_nor_what_has_waited_too_long` |
| `an_old_queue_refuses_only_its_own_broker_and_never_a_heartbeat` | `a_throttled_broker_has_only_its_quota_and_leaves_the_others_theirs`, `a_proof_of_freshness_or_a_heartbeat_waits_for_none_of_its_keys_bookings` |
| `a_share_is_what_the_modest_leave_divided_among_the_rest` | `a_share_is_what_the_modest_leave_divided_among_the_rest_by_stake` |
| `batchers_take_turns_when_no_share_has_room_for_a_transaction` | `a_payload_is_filled_though_no_share_has_room_for_a_transaction` |
| `a_forgery_sends_back_its_own_link_and_keeps_its_brokers_others_apart_for_a_while` | `a_key_that_brings_a_forgery_is_checked_with_the_strangers_for_a_while_on_all_its_links` |
