"""Letting a repeat read the bytes that a lost call has read."""

import io
import tempfile
from typing import IO, Any

_BYTES_IN_MEMORY = 2 << 20


class Replay(io.RawIOBase):
    """Stands in for a stream that can't seek, and keeps what is read while anybody may want to go back."""

    def __init__(self, source: IO[bytes]) -> None:
        self._source = source
        self.kept = tempfile.SpooledTemporaryFile(_BYTES_IN_MEMORY)
        self.keepers = 0

    def readable(self) -> bool:
        return True

    def read(self, size: int | None = -1, /) -> bytes:
        if size is None or size < 0:
            return self.kept.read() + self._keep(self._source.read())
        known = self.kept.read(size)
        return known if len(known) == size else known + self._keep(self._source.read(size - len(known)))

    def readline(self, size: int | None = -1, /) -> bytes:
        size = -1 if size is None else size
        known = self.kept.readline(size)
        if known.endswith(b"\n") or len(known) == size:
            return known
        return known + self._keep(self._source.readline() if size < 0 else self._source.readline(size - len(known)))

    def readinto(self, buffer: Any, /) -> int:
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def close(self) -> None:
        """A repeat may still need it. Whoever opened the source closes that."""

    def __del__(self) -> None:
        self.kept.close()

    def _keep(self, data: bytes) -> bytes:
        if self.keepers:
            self.kept.write(data)
        return data
