"""With one honest keeper in reach a read has an answer. Of 20 keepers only p7 answers, and the log moves.
Brokers have a fixed rank, and b7's is last. Ten callers read one key through p7's own gateway, and each asks again once.
`--control` makes the honest one p4, which is third. $HONEST names another by its number."""
from common import *


def case():
    with Federation(20, "--voters", 4, "--shards", 1) as f:
        honest = f.peers[int(os.environ.get("HONEST", 4 if CONTROL else 7))]
        for peer in f.peers:
            peer.start(*[] if peer is honest else ["--lie=silent-keeper"])
        assert f.saves([*f.peers[:4], honest])
        assert f.peers[0].put({"dock/a/k": "v"}).get("result") == "done"

        def caller(_):
            for _ in range(2):
                status, answer = honest.get("dock/a/k", timeout=90)
                if status == 200:
                    break
            return status, answer

        answers = parallel(caller, range(10))
        say([status for status, _ in answers], answers[0][1])
        assert honest.status()["serving"] and f.saves([honest]), "the honest keeper or the log has stopped"
        return any(status != 200 for status, _ in answers)


main(case)
