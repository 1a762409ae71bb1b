"""What it takes to reach a secured cluster."""

import contextlib
import os
import re
from pathlib import Path


class Credentials:
    """The cluster's CA, which shows that a replica is genuine, and a token, which shows the replica who is calling.

    Files are read again at each connection, so they can be replaced while the program runs. An open connection is
    closed within about a second if a CA leaves its file.

    Args:
        ca_file: The cluster's ca.pem. By default $GAVEL_CA_FILE. Without one, connections do not use TLS.
        token_file: A file from `gavel token create`.
        token: The token itself. With neither, $GAVEL_TOKEN_FILE or else $GAVEL_TOKEN is used.
    """

    def __init__(
        self,
        ca_file: str | os.PathLike[str] | None = None,
        *,
        token_file: str | os.PathLike[str] | None = None,
        token: str | None = None,
    ) -> None:
        ca_file = ca_file or os.environ.get("GAVEL_CA_FILE")
        if not (token_file or token):
            token_file, token = os.environ.get("GAVEL_TOKEN_FILE"), os.environ.get("GAVEL_TOKEN")
        if (token_file or token) and not ca_file:
            raise ValueError("a token is never sent without TLS; give the CA file too")
        self._ca_file = Path(ca_file).absolute() if ca_file else None
        self._token_file = Path(token_file).absolute() if token_file else None
        self._ca: bytes | None = None
        self._token = _token(token.encode()) if token and not token_file else None

        self._read_files()
        if ca_file and not self._ca:
            raise ValueError(f"cannot read a certificate from {ca_file}; name the cluster's ca.pem")
        if (token_file or token) and not self._token:
            # The path is not quoted, in case it is the token itself.
            raise ValueError("cannot read the token; get one from `gavel token create`")

    def _read_files(self) -> tuple[bytes | None, str | None]:
        """While a file is missing or empty, as when it is being replaced, its last contents stand."""
        with contextlib.suppress(OSError):
            if self._ca_file and b"-----END CERTIFICATE-----" in (ca := self._ca_file.read_bytes()):
                self._ca = ca
        with contextlib.suppress(OSError):
            if self._token_file:
                self._token = _token(self._token_file.read_bytes()) or self._token
        return self._ca, self._token

    def _still_trusts(self, earlier: bytes) -> bool:
        """Whether every CA in an earlier reading is still in the file."""
        return _certificates(earlier) <= _certificates(self._read_files()[0] or b"")


def _certificates(pem: bytes) -> set[bytes]:
    bodies = re.findall(rb"-----BEGIN [A-Z0-9 ]*CERTIFICATE-----([^-]*)-----END ", pem)
    return {b"".join(body.split()) for body in bodies}


def _token(text: bytes) -> str | None:
    token = text.strip()
    return token.decode() if token and all(0x21 <= byte <= 0x7E for byte in token) else None
