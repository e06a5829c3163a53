"""Does the job of `wires.py` in the kernel, for a federation that has too many links for forwarders. It needs root and a network of its own."""

import subprocess
import threading

from wires import BLIND, HOLD, LAG, RESET, SLOW, WHOLE

LOSSY = "numgen random mod 100 < 25 drop"  # The firewall cannot delay a packet, so TCP's retransmissions make the lag.
ACTIONS = {HOLD: "drop", BLIND: "drop", RESET: "reject with tcp reset", LAG: LOSSY, SLOW: LOSSY}


class Firewall:
    """Each peer runs in the group that has its port's number, and its connections are marked with that."""

    def __init__(self) -> None:
        self.pids: dict[str, int] = {}
        self.groups: dict[str, int] = {}
        self.state: dict[str, str] = {}
        self.lock = threading.Lock()

    def add(self, name: str, public_port: int, _: int) -> int:
        """Returns the port that the peer must listen on."""
        self.groups[name] = public_port
        self.set(name, WHOLE)
        return public_port

    def set(self, name: str, state: str) -> None:
        with self.lock:
            self.state[name], rules = state, ""
            for each, port in self.groups.items():
                if action := ACTIONS.get(self.state[each]):
                    spared = 1 if self.state[each] in (BLIND, SLOW) else port  # No peer has port 1.
                    for end in ("sport", "dport"):
                        rules += f"tcp {end} {port} ct mark != {spared} {action}\n"
                        rules += f"ct mark {port} tcp {end} @links tcp {end} != {spared} {action}\n"
            ports = list(map(str, self.groups.values()))
            script = f"""table ip cuts
                flush table ip cuts
                table ip cuts {{
                    set links {{ type inet_service; elements = {{{",".join(ports)}}}; }}
                    chain who {{ type filter hook output priority 0; tcp flags == syn ct mark set meta skgid map {{{",".join(f"{port}:{port}" for port in ports)}}}; }}
                    chain drops {{ type filter hook input priority 0;\n{rules}}}
                }}"""
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
