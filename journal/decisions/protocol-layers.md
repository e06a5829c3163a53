# A runtime that names no role

Fourteen of `protocol`'s twenty modules were in one cycle. `Message` held types from every role, and every role's
`Context` named the node's enum of job results, which named every role.

Messages moved to `wire`. Types that are both stored and sent (`Doubt`, `Volume`, `Pieces`) went to `storage`, below
`wire`, because a message may change between releases and a stored format may not.

For the job results, three designs were considered. Only the last was built, and none was timed.

- **`Box<dyn Any>`.** No signature changes, but a result that the node does not handle is found only at run time.
- **A list of effects for each role, which the node converts.** That boxes each job again, and the node must keep the
  order of effects across the lists.
- **A `Host` trait, with the result as an associated type.** Every role's signatures gain `<impl Host>`. The compiler
  checks that the node takes each role's results, and there is one host, so the code is compiled once.
