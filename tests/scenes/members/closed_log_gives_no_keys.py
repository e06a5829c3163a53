"""Once a log is closed, a firm that has lost its peer cannot read its loads there again, though it has its root key.

The closed log enrols the new peer, and denies the grant. Each message advises a command that can never succeed.
--control: the log is not closed.
"""
from common import *


def case(f):
    f.found(["acme", "bolt", "cargo", "drays"])
    f.facility("acme")
    f.book("bolt", "BOLT-1", 8)
    if not CONTROL:
        f.root("acme", "resolution", "propose", "--close")
        f.root("cargo", "resolution", "approve", 0)
        f.root("drays", "resolution", "approve", 0, show=True)
    f.kill("bolt")
    shutil.rmtree(f"{f.dir}/bolt")
    f.root("bolt", "enrol", f.apply("bolt", "new", at="acme"), at="new", check=False, show=True)
    f.start("new")
    f.run("status", "--wait", 60, "--dir", "new")
    f.root("bolt", "grant", at="new", check=False, show=True)
    if f.loads("acme") != ["BOLT-1"]:
        raise CannotTell("the owner cannot read the load either")
    return "BOLT-1" not in f.run("appointment", "list", day(), "--dir", "new", check=False, show=True).text


main(case)
