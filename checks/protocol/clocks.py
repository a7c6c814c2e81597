"""Sets the date of a process, which must be of the build `clocks` that ../builds.py makes."""
import mmap
import struct


class Clock:
    """The date of the processes that are started with `env`, even while they run."""

    def __init__(self, path):
        path.write_bytes(bytes(8))
        with open(path, "r+b") as file:
            self.shared, self.env, self.ahead = mmap.mmap(file.fileno(), 8), {"WRONG_CLOCK": str(path)}, 0

    def set(self, seconds):
        self.ahead, self.shared[:] = seconds, struct.pack("=q", seconds)
