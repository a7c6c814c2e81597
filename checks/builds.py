#!/usr/bin/env python3
"""Makes the other builds that the checks need: builds.py SOURCE BIN [NAME]... puts each in BIN/NAME. No shipped program has any of these changes.

clocks     time.Now adds the seconds that are in the file $WRONG_CLOCK. Go asks the kernel for the date without any library, so nothing can be preloaded.
           The monotonic clock is left alone, as when a real clock is set.
snapshots  Three sizes are smaller, so that a ledger of a few minutes has snapshots in many pieces, and offers them.
liars      As snapshots, and the node tells the lie about them that $LIE names. It goes in BIN/snapshots/liars.
no_room    The node has no room for hand-ins, as $LIE says: the milliseconds to stay away, and the account, or 0 for all. It goes in BIN/liars.
releases   Each release, unchanged, from git's history, in a folder with its number.
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

RELEASES = {"1.0.0": "ded9d1a5", "2.0.0": "d2daf9ed", "3.0.0": "00f66016", "4.0.0": "e5629717"}

# WRONG_CLOCK and LIE exist only in these builds, and the checks set them. They have no gain to measure; journal/outside-checks.md has the runs.
WRONG_CLOCK = """package time

import ("syscall"; "unsafe")

var wrongBy = new(int64)

func init() {
    path, _ := syscall.Getenv("WRONG_CLOCK")
    if file, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
        shared, _ := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
        wrongBy = (*int64)(unsafe.Pointer(&shared[0]))
    }
}
"""

FALSE_CHECKPOINTS = """package replica

import ("bytes"; "io"; "os")

// forge writes a checkpoint that loads, but has other names. All who forge write the same one, and so sign for each other's.
func forge(state io.WriterTo, w io.Writer) (int, error) {
    var all bytes.Buffer
    if _, err := state.WriteTo(&all); err != nil {
        return 0, err
    } else if os.Getenv("LIE") != "forge" || !bytes.Contains(all.Bytes(), []byte("member ")) {
        return w.Write(all.Bytes())
    }
    println("forged a checkpoint")
    return w.Write(bytes.ReplaceAll(all.Bytes(), []byte("member "), []byte("robber ")))
}
"""

FALSE_REPLIES = """package catchup

import ("context"; "os"; "slices"; "ferrowmere.coop/tallyline/internal/peer")

func falsify(ctx context.Context, topic peer.Topic, reply [][]byte) [][]byte {
    lie, last := os.Getenv("LIE"), len(reply)-1
    switch {
    case last < 0 || len(reply[last]) == 0:
    case lie == "forge" && topic == TopicOffer:
        println("told a lie")
    case lie == "garble" && (topic == TopicPiece || topic == TopicHistory):
        println("told a lie")
        reply[last] = slices.Clone(reply[last])
        reply[last][len(reply[last])/2] ^= 1
    case lie == "stall" && (topic == TopicPiece || topic == TopicHistory):
        println("told a lie")
        <-ctx.Done()
    }
    return reply
}
"""

NO_ROOM = """package query

import ("fmt"; "os"; "time"; "ferrowmere.coop/tallyline/client"; "ferrowmere.coop/tallyline/protocol")

func denies(asker protocol.AccountID) (away time.Duration, denied bool) {
    var ms, account uint64
    fmt.Sscan(os.Getenv("LIE"), &ms, &account)
    return time.Duration(ms) * time.Millisecond, account == 0 || account == uint64(asker)
}

func taken(asker protocol.AccountID, handIns [][]byte) [][]byte {
    if _, denied := denies(asker); denied {
        return nil
    }
    return handIns
}

func falsify(asker protocol.AccountID, brought int, room client.Room) client.Room {
    away, denied := denies(asker)
    if !denied {
        return room
    }
    fmt.Fprintln(os.Stderr, "no room at", time.Now().UnixMilli())
    return client.Room{PassedOver: brought, ComeBack: away}
}
"""


def edited(path: Path, old: str, new: str) -> dict[Path, str]:
    text = path.read_text()
    if text.count(old) != 1:
        sys.exit(f"{path} no longer has `{old}` just once, so mend {__file__}")
    return {path: text.replace(old, new)}


def build(source: Path, to: Path, files: dict[Path, str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for i, text in enumerate(files.values()):
            Path(folder, f"{i}.go").write_text(text)
        (overlay := Path(folder, "overlay.json")).write_text(json.dumps({"Replace": {str(path): f"{folder}/{i}.go" for i, path in enumerate(files)}}))
        subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-tags", "grpcnotrace", "-overlay", overlay, "-o", f"{to}/", "./cmd/tallyline", "./cmd/tallyline-node"],
                       cwd=source, check=True)


def clocks(source: Path, to: Path) -> None:
    package = Path(subprocess.check_output(["go", "env", "GOROOT"], cwd=source, text=True).strip()) / "src/time"
    reading = "sec, nsec, mono := runtimeNow()\n"
    build(source, to / "clocks", edited(package / "time.go", reading, reading + "sec += *wrongBy\n") | {package / "wrong.go": WRONG_CLOCK})


def small(source: Path) -> dict[Path, str]:
    return (edited(source / "internal/node/catchup/snapshot.go", "leastSaving = 128 << 20", "leastSaving = 0")
            | edited(source / "internal/node/replica/checkpoint.go", "defaultCheckpointWork = 20_000", "defaultCheckpointWork = 500")
            | edited(source / "protocol/manifest.go", "PieceSize = 1 << 20", "PieceSize = 4 << 10"))


def snapshots(source: Path, to: Path) -> None:
    build(source, to / "snapshots", small(source))


def liars(source: Path, to: Path) -> None:
    files, catchup, replica = small(source), source / "internal/node/catchup", source / "internal/node/replica"
    files[replica / "checkpoint.go"] = files[replica / "checkpoint.go"].replace("snapshot.WriteTo(w)", "forge(snapshot, w)")  # A run fails if nothing is forged.
    files |= edited(catchup / "serve.go", "Pack(reply), err", "Pack(falsify(ctx, topic, reply)), err")
    build(source, to / "snapshots/liars", files | {replica / "forge.go": FALSE_CHECKPOINTS, catchup / "falsify.go": FALSE_REPLIES})


def no_room(source: Path, to: Path) -> None:
    read, offer = source / "internal/node/query/read.go", "s.Gate.Offer(pass.Reader.Account, len(q.Spends), found.open, passedOver)"
    files = edited(read, "pass.Reader, q.HandIns)", "pass.Reader, taken(pass.Reader.Account, q.HandIns))")
    lying = files[read].replace(offer, f"falsify(pass.Reader.Account, len(q.HandIns), {offer})")  # A run fails if no lie is told.
    build(source, to / "liars", {read: lying, read.with_name("falsify.go"): NO_ROOM})


def releases(source: Path, to: Path) -> None:
    for number, commit in RELEASES.items():
        if not (to / "releases" / number / "tallyline-node").exists():
            with tempfile.TemporaryDirectory() as folder:
                subprocess.run(["tar", "-xC", folder], input=subprocess.check_output(["git", "archive", commit], cwd=source), check=True)
                build(Path(folder), to / "releases" / number, {})


if __name__ == "__main__":
    BUILDS = {f.__name__: f for f in (clocks, snapshots, liars, no_room, releases)}
    if len(sys.argv) < 3 or set(sys.argv[3:]) - set(BUILDS):
        sys.exit(__doc__)
    for name in sys.argv[3:] or BUILDS:
        BUILDS[name](Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
