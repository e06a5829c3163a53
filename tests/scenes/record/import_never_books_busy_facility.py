"""A sheet of 500 rows, half at one facility and half spread in pairs, times out at every run, and never books that facility's.

The TypeScript client sends it, and is built from $HARBORLINE_SOURCE. With --command-line that does, and only just finishes (59 of 65 s).
"""
from common import *

TYPESCRIPT, BUSY = "--command-line" not in sys.argv, 244
SENDER = """import { readFileSync } from "node:fs"; import { connect, UnknownOutcome } from "./dist/src/index.js";
const [url, token, file] = process.argv.slice(1), request = { body: { csv: readFileSync(file, "utf8") }, headers: { "Idempotency-Key": "sheet" } };
try { console.log((await connect({ url, token }).POST("/v1/appointment-batches", request)).data.rows.length, "rows"); }
catch (error) { console.log(String(error)); process.exit(error instanceof UnknownOutcome ? 4 : 1); }"""


def case():
    with Federation(4) as f:
        owner, own = f.peers[:2]
        f.facility(owner, "HUB", limit_per_day=10)
        for n in range(16):  # In the control these have no daily limit. The sheet is the same.
            f.facility(owner, f"S{n}", limit_per_day=None if CONTROL else 10)
        rows = [f"HUB,{day(3 + n // 10)},{6 + n % 10}:00,60,H{n}" for n in range(BUSY)]
        rows += [f"S{n},{day(3 + 7 * week)},{hour}:00,60,S{n}-{week}-{hour}" for n in range(16) for week in range(8) for hour in (8, 14)]
        (sheet := f.folder / "sheet.csv").write_text("\n".join(["facility,day,start,minutes,load", *rows]))
        if TYPESCRIPT:
            client = shutil.copytree(Path(os.environ["HARBORLINE_SOURCE"]) / "clients/typescript", f.folder / "client")
            subprocess.run("npm ci && npx tsc --noCheck", shell=True, cwd=client, check=True, capture_output=True)
        for _ in range(1 if TYPESCRIPT else 2):  # TypeScript sends it three times by itself.
            began = time.time()
            if TYPESCRIPT:
                ran = subprocess.run(["node", "--input-type=module", "-e", SENDER, f"http://127.0.0.1:{own.http}", own.token, sheet], cwd=client, stdout=subprocess.PIPE, text=True, timeout=200, check=False)
                code, text = ran.returncode, ran.stdout
            else:
                code, text = f.command("appointment", "import", sheet, "--dir", own.folder)
            booked = len(f.ok(owner, "GET", "/v1/facilities/HUB/appointments?state=booked")["appointments"])
            print(f"exit code {code} after {time.time() - began:.0f} s, {booked} of {BUSY} booked at HUB: {text.splitlines()[-1]}", flush=True)
            assert code in (0, 4) and f.call(own, "GET", "/v1/health")[0] == 200
            if code == 0:
                return False
        return True


run(case)
