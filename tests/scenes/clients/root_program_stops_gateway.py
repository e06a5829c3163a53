"""Python programs that root runs for 30 s leave their gateway unable to read or book, while health and `doctor` say that all is well.

The peer runs as `nobody`. Four programs only read, through `harborline.connect(FOLDER)`, while the gateway serves reads too.
Whoever finds the header file locked makes a spare, which is then root's. With --control the peer runs as root too. The script itself must be run by root.
"""
from concurrent.futures import ThreadPoolExecutor

from common import *

PYTHON = """
import harborline, sys, time
broker, began = harborline.connect(sys.argv[1]), time.time()
while time.time() < began + 30:
    broker.get("dock/a/b")
print(0)
"""


def case():
    assert os.geteuid() == 0, "only root can start a peer as another user"
    with Federation(patience=6) as f:
        peer, user = f.peers[1], "root" if CONTROL else "nobody"
        program = shutil.copy(shutil.which(PROGRAM), f.dir)

        def restart():
            peer.kill()
            peer.process = subprocess.Popen([program, "peer", "--dir", peer.dir], user=user, stdout=subprocess.DEVNULL, start_new_session=True)
            peer.wait()

        peer.kill()
        [os.chmod(path, 0o755) for path in (f.dir, f.dir / "f", program)]
        subprocess.run(["chown", "-R", user, peer.dir], check=True)
        restart()
        statuses, done = [], threading.Event()

        def read():
            while not done.is_set():
                statuses.append(peer.call("GET", "/v1/keys/dock/a/b")[0])

        reader = threading.Thread(target=read, daemon=True)
        reader.start()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda _: run_python(PYTHON, peer.dir), range(4)))
        done.set()
        reader.join()
        print(f"beside the programs, {statuses.count(503)} of the gateway's {len(statuses)} reads got 503")
        print({path.name: path.owner() for path in (peer.dir / "data").glob("gateway.header*")})
        restart()
        status, answer = peer.call("POST", "/v1/bookings", {"any_of": [["dock/a/c"]], "value": "L1"})
        print("after the programs have ended and the peer has restarted, a booking gets", status, answer.get("error") or answer["result"])
        print("/v1/health:", peer.call("GET", "/v1/health")[0], " doctor exits with", peer.cli("doctor").returncode)
        return status == 503


main(case)
