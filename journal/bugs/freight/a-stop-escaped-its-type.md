# A stop's type of load was not held to its door

**Found by** a separate test of freight's rules.

**How it showed.** A stop that stood took a type that its plan lacks, and kept its dry door. A known type got a door that does not suit it in an extension, and after an owner's move. A frozen load that was evicted was booked again at a dry door, without its dispatcher's note.

**Cause.** A move drops a type that the plan does not know, an extension has no type, and an edit looked at no door. A new appointment dropped the old one's type and details even at the same facility.

**Fix.** `check_type` holds any new type to the plan, and to the door that the appointment will have, however it gets there. A new appointment at the same facility takes over what its sheet has no column for, and is placed by that type.

**Cost.** None on other requests.

**Test.** `test_a_new_type_of_load_is_held_to_its_door` and `test_a_new_visit_keeps_type_and_note`, in `tests/test_stops_and_owners.py`.
