# An old refusal passed for a present fact

**Found by** booking at a facility before it was made. Once it was there, the same request key still got 404 "there is no facility", with the very same body. Only a repeated success said that it was a repeat.

**Cause.** The client turned a stored refusal back into the error that it had been, and nothing told the two apart.

**Fix.** The one place that reads a marker notes whether it held the request's ending. The gateway and the Python package then set `repeat` on the refusal, and add a sentence that says to use a new key. That covers freight, a batch's rows and plain keys.

**Not chosen.** To decide a refused request again would break the promise that a refusal is final, on which a caller relies when it books elsewhere. A new kind of error that wraps the first would hide it from every caller that matches on errors.
So the note is task-local, as is the time to wait after an overload. A Rust program asks for it with `with_replay`.

**Tests.** `test_a_replayed_refusal_says_that_it_is_one`, for HTTP and the command line and again for Python, and one in the TypeScript client's tests.
