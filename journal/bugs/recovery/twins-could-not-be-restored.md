# A closed log with `echo` and `Echo` could not be restored

**Found by** a second separate test of the operator's tools.

Two open proposals admitted names that differ only in case, since only `propose` looked for that. After the close, `found` refused both cards, and a restored firm cannot change its name.

`found` now applies the rule only to names that the old log lacked. `approve` refuses the twin of a broker that was admitted meanwhile. Seats still admit twins, as they would after two approvals at one moment.

`a_log_that_has_admitted_twins_can_be_restored` and `an_open_proposal_admits_no_twin_of_a_broker_that_was_admitted_meanwhile` show it.
