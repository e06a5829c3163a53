# An edited receipt said that a standing appointment had ended

**How it showed.** A test flips each bit of a receipt, and requires the file to prove the same or nothing. It failed once bookings came in consecutive blocks: height 8 became 9, where a plan's edit had left a note on the appointment.

**Cause.** A receipt names the transaction that moved or ended the appointment, and the verifier took any amendment of the claim for that. So whoever held a receipt could make `verify` say "until height 9, when it was moved or ended" of a door that was still held. The door and the time that it proved were true.

**Fix.** The named transaction must release or evict one of the appointment's claims, or make one.

**Test.** `no_receipt_says_that_a_mere_note_ended_an_appointment`.
