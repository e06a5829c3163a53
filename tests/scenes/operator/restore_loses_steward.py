"""recovery.md says of namespaces "Declare them again". One that has a steward and a row cannot be: `found` must name it,
`found` has no steward, and no resolution can declare it afterwards.

--control leaves out the restore."""

from common import *


def case(folder):
    federation = Federation(folder / "midwest").found()
    declare = lambda: federation.resolve("--declare-held", "yard", "--steward", "acme")
    declare()
    federation["bolt"].run("book", "yard/ORD/1", "L123")
    if not CONTROL:
        assert "steward" not in federation.run("found", "--help"), "adapt this script to the new flag"
        federation = federation.restore(folder / "next", flags=["--held", "yard"], grant=False)
        try:
            declare()
        except RuntimeError as why:
            print(why)
    done = federation["acme"].attempt("delete", "yard/ORD/1")
    print(done.stdout, done.stderr)
    assert done.returncode in (0, 3, 5)
    return done.returncode


main(case)
