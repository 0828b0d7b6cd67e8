"""A model is taken from the Hub's cache only if it is known to be whole."""

import http.server
import json
import threading

import pytest
from huggingface_hub import close_session, constants

from shardex.errors import NotFoundError, UnavailableError
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.standin import write_standin

COMMIT = "1" * 40


class HubHandler(http.server.BaseHTTPRequestHandler):
    """Lists `server.file_names`, or answers 503 without any. As a proxy, it refuses every tunnel."""

    def do_GET(self):
        if not self.server.file_names:
            self.send_error(503)
            return
        listing = [{"type": "file", "path": name, "size": 1, "oid": COMMIT} for name in self.server.file_names]
        body = json.dumps(listing if "/tree/" in self.path else {"id": "owner/name", "sha": COMMIT}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_CONNECT(self):
        self.send_error(403)


@pytest.fixture
def hub(tmp_path, monkeypatch):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.file_names, server.url = [], f"http://127.0.0.1:{server.server_port}"
        for name, value in {"ENDPOINT": server.url, "HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": False}.items():
            monkeypatch.setattr(constants, name, value)
        for name in ("http_proxy", "https_proxy", "all_proxy", "no_proxy"):
            monkeypatch.delenv(name, raising=False)
            monkeypatch.delenv(name.upper(), raising=False)
        close_session()  # It has read the proxy variables.
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()
        close_session()


@pytest.fixture
def snapshot(tmp_path):
    repository = tmp_path / "models--owner--name"
    write_standin(directory := repository / "snapshots" / COMMIT, "tiny", 0)
    (repository / "refs").mkdir()
    (repository / "refs/main").write_text(COMMIT)
    return directory


def test_cache_without_a_listing_is_refused_while_the_hub_is_down(hub, snapshot):
    with pytest.raises(UnavailableError, match="its cache may lack some"):
        resolve_model_directory("owner/name")


def test_listed_cache_is_used_while_the_hub_is_down_only_if_it_is_whole(hub, snapshot):
    hub.file_names = [path.name for path in snapshot.iterdir()]
    assert resolve_model_directory("owner/name") == snapshot
    hub.file_names = []
    assert resolve_model_directory("owner/name") == snapshot
    (snapshot / "tokenizer_config.json").unlink()
    with pytest.raises(NotFoundError, match=r"tokenizer_config\.json"):
        resolve_model_directory("owner/name")


@pytest.mark.parametrize("scheme", ["http", "socks5", "unknown"])
def test_proxy_error_is_one_line(hub, monkeypatch, scheme):
    monkeypatch.setattr(constants, "ENDPOINT", hub.url.replace("http", "https"))
    monkeypatch.setenv("https_proxy", hub.url.replace("http", scheme))
    with pytest.raises(NotFoundError, match=r"(?i)the Hub lookup failed: .*proxy.*\Z"):
        resolve_model_directory("owner/name")
