"""A renewed certificate is never taken up if one connection arrives between the `mv` of the certificate and that of its key.

The key is older than its certificate, as after any renewal. With --chmod, both are copied at once, the key is at first
readable by others, and the operator mends that with chmod.
--control: no connection arrives in between.
"""
import ssl

from common import *


def case(f):
    f.found(["acme", "bolt", "cargo", "drays"])
    port = free_port()
    for firm in ["acme", "bolt"]:  # bolt's pair stands for the renewed one
        f.run("https", "localhost", "--listen", f"127.0.0.1:{port}", "--dir", firm)
        time.sleep(1)
    f.run("stop", "--dir", "acme")
    f.start("acme")
    f.run("status", "--wait", 60, "--dir", "acme")
    old, new = [ssl.PEM_cert_to_DER_cert(open(f"{f.dir}/{firm}/https.crt").read()) for firm in ["acme", "bolt"]]

    def served():
        return {old: "old", new: "new"}[ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate(("127.0.0.1", port)))]

    def move(name):
        os.replace(f"{f.dir}/bolt/{name}", f"{f.dir}/acme/{name}")

    say("before the renewal, it serves the", served(), "certificate")
    move("https.crt")
    if "--chmod" in sys.argv:
        os.chmod(f"{f.dir}/bolt/https.key", 0o644)
        move("https.key")
    if not CONTROL:
        served()
    os.chmod(f"{f.dir}/acme/https.key", 0o600) if "--chmod" in sys.argv else move("https.key")
    for _ in range(15):
        time.sleep(1)
        now = served()
    say("15 s after it, it serves the", now, "certificate")
    return now == "old"


main(case)
