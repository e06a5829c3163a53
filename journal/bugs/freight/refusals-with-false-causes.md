# Refusals that named the wrong cause

**Who found it.** A week's trial of 9647447a as a dispatcher would use it, and a separate test of the console.

**How it showed.** A plan of 256 long names in two door types was told to split a value. A window from 05:00 on a closed day was told that the facility is open from 06:00. A row with no length was not told of `minutes`.
`facility visits --help` promised “any day”, though it looks back 24 hours.

**The cause.** The first was the store's own error. A window gave the error of its first start. A missing length is read as 0. Two commands shared one line of help.

**The fix.** A plan's refusal names its limit and what counts towards it. A window gives the error of its first start that is within the hours. The other two say what is so.

**Tests.** `a_refusal_names_its_true_cause`.

**The cost.** None. Such a plan is still refused, since seats of protocol version 2 take a plan as one value.
