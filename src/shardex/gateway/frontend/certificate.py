"""The API's HTTPS certificate, which is reloaded when its file changes."""

import logging
import math
import ssl
from pathlib import Path

from cryptography import x509

from shardex.errors import InvalidInputError
from shardex.node.runtime import Node

logger = logging.getLogger(__name__)


class ApiCertificate:
    """`server_context` is None if `file_name` is empty."""

    def __init__(self, file_name: str) -> None:
        self.server_context: ssl.SSLContext | None = None
        self.expires_at_s = math.inf
        self._path = Path(file_name) if file_name else None
        self._content: bytes | None = None
        self._last_error = ""
        self._load_if_changed()

    def refresh(self) -> None:
        """Use a renewed certificate for new connections. Keep the previous one while the file is invalid."""
        try:
            self._load_if_changed()
            self._last_error = ""
        except InvalidInputError as error:
            if str(error) != self._last_error:
                logger.warning("keeping the previous certificate: %s", error)
            self._last_error = str(error)

    def _load_if_changed(self) -> None:
        if self._path is None:
            return
        try:
            if (content := self._path.read_bytes()) == self._content:
                return
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            context.load_cert_chain(self._path, password="")  # An encrypted key must fail, not prompt.
            self.expires_at_s = x509.load_pem_x509_certificates(content)[0].not_valid_after_utc.timestamp()
        except (OSError, ValueError) as error:
            raise InvalidInputError(
                f"api_certificate_file={self._path} must hold a certificate chain and its key: {error}"
            ) from None
        self.server_context, self._content = context, content
        logger.info("loaded api_certificate_file=%s", self._path)


def load_api_certificate(node: Node) -> ApiCertificate:
    config = node.config
    if config.api_certificate_file or not config.uses_api_tls:
        return ApiCertificate(config.api_certificate_file)
    if config.api_url.startswith("http://") or not node.directory.api_certificate_path.exists():
        raise InvalidInputError(
            f"api_host={config.api_host} is not loopback, so the API needs an https URL and a certificate: run "
            "`shardex provision gateway` again or set api_certificate_file; behind a TLS proxy, set api_plain_http=true"
        )
    return ApiCertificate(str(node.directory.api_certificate_path))
