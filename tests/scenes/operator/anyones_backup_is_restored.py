"""`backup restore` takes a backup that was made with no secret of the peer's or the root's.

So that only the program's own commands are needed, the forger is the user of one of cargo's laptops.
--control leaves the true backup in its place."""

from common import *


def case(folder):
    federation = Federation(folder / "midwest").found()
    office, laptop, backup = federation["cargo"], federation.join("cargo", "laptop"), folder / "office.backup"
    office.run("backup", "save", backup)
    true_backup = shutil.copy(backup, folder / "true.backup")
    token = laptop.must("POST", "/v1/tokens", {"name": "forger", "scope": "admin"})["token"]
    if not CONTROL:
        # The forged backup has the office's name and ports, so only the printed key differs.
        shutil.copy(office.dir / "settings.toml", laptop.dir / "settings.toml")
        backup.unlink()
        laptop.run("backup", "save", backup)
    laptop.stop()
    office.stop()
    shutil.rmtree(office.dir)
    done = office.attempt("backup", "restore", backup, "--root", federation.root("cargo"))
    print(done.stdout, done.stderr)
    if done.returncode:
        assert not CONTROL, "the true backup is refused"
        office.run("backup", "restore", true_backup, "--root", federation.root("cargo"))
        return False
    office.configure()
    office.start()
    office.wait()
    status, _ = office.call("GET", "/v1/tokens", token=token)
    print("The forger's admin token at the office's gateway:", status)
    return status == 200


main(case)
