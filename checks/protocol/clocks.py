"""Sets the date of a process, which must be of the build `clocks` that ../builds.py makes."""
import mmap
import struct


class Clock:
    """The date of the processes that are started with `env`, even while they run."""

    def __init__(self, path):
        with open(path, "a+b") as file:
            file.truncate(8)  # never shorter: a process from an earlier fault may still have it mapped, and would die of reading past its end
            self.shared, self.env = mmap.mmap(file.fileno(), 8), {"WRONG_CLOCK": str(path)}
        self.set(0)

    def set(self, seconds):
        self.ahead, self.shared[:] = seconds, struct.pack("=q", seconds)
