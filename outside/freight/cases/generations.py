"""Recovering and restoring a federation of four founders, by the commands of docs/guide/recovery.md."""

import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from federation import Federation, Peer


def restart(log: Federation) -> None:
    log.replace_program(log.program)


def recover(log: Federation) -> None:
    for peer in log.peers:
        peer.kill()
    said = " ".join(log.command("recover", "salvage", "--dir", peer.name) for peer in log.peers)
    draft = f"draft{time.time_ns()}"
    log.command("recover", "draft", *(word for word in said.split() if word.endswith(".salvage")), "--accept-loss", "unproved", "--dir", "p0", "--out", draft)
    for broker in log.brokers:
        log.command("sign", draft, "--root", f"{broker}.root")
    for peer in log.peers:
        log.command("accept", draft, "--blocks", f"{draft}.blocks", "--dir", peer.name)
    restart(log)


def draw_up(log: Federation, file: str, *change: object) -> None:
    log.command("resolution", "propose", file, *change, "--dir", "p0")
    for broker in log.brokers:
        log.command("resolution", "sign", file, "--root", f"{broker}.root", "--dir", "p0")


class Restored(Federation):
    """Its firms have copies of their root keys, without the notes of what those have signed."""

    def __init__(self, old: Federation, name: str, base_port: int, shards: int) -> None:
        super().__init__(old.program, old.dir.parent / name, 4, 4, base_port, epoch_blocks=30)
        old.command("export", self.dir / "export", "--dir", "p1")
        shutil.copy(old.dir / "p0/genesis", self.dir / "old.genesis")
        self.origin = ["--import", "export", "--exported-from", "old.genesis"]
        self.peers = [Peer(self, f"p{nth}", self.brokers[nth], port) for nth, port in enumerate(self.ports)]
        for peer in self.peers:
            shutil.copy(old.dir / f"{peer.broker}.root", self.dir)
            (self.dir / f"{peer.broker}.card").write_text(self.command("card", peer.broker, "--root", f"{peer.broker}.root", *peer.place()))
        cards = [f"{broker}.card" for broker in self.brokers]
        self.command("found", name, *cards, *self.origin, "--shards", shards, "--epoch-blocks", 30, "--out", "genesis")

    def may_be_signed(self, *proof: object) -> bool:
        return self.attempt("sign", "genesis", "--root", "b0.root", *proof).returncode == 0

    def found(self) -> None:
        for broker in self.brokers:
            self.command("sign", "genesis", "--root", f"{broker}.root", "--named-by", "../proof")
        for peer in self.peers:
            self.command("accept", "genesis", *self.origin, "--named-by", "../proof", "--dir", peer.name)
            peer.configure()
        restart(self)
        for peer in self.peers[:2]:
            self.command("grant", "--root", f"{peer.broker}.root", "--dir", peer.name)
