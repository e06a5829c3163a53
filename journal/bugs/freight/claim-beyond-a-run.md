# A claim beyond a run's size became a booking

**Found by** a reading of the documents.

**How it showed.** A modified client's claim of lanes outside a run counted as sold, and showed as a booking once the run was saved again.

**Cause.** Every claim that was older than the run's row counted.

**Fix.** A save counts only the claims within the run. If there are others, the run's row lists the lanes that are sold.

**Test.** `odd_rows::a_claim_beyond_a_runs_size_…`.

**Cost.** Up to 5 KB in such a row. Release 9647447a ignores the list.
