"""The wheel and an install from a git URL run the main job, outside the checkout and its environment."""

import json
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]
OMITTED_VARIABLES = ("PYTHONPATH", "VIRTUAL_ENV", "PYTHONDONTWRITEBYTECODE")
ENVIRONMENT = {name: value for name, value in os.environ.items() if name not in OMITTED_VARIABLES}

pytestmark = pytest.mark.timeout(900)


def run_command(*command, directory):
    result = subprocess.run(command, cwd=directory, env=ENVIRONMENT, capture_output=True, text=True, check=False)
    assert result.returncode == 0, f"command={command} failed:\n{result.stdout}\n{result.stderr}"
    return result.stdout


@pytest.fixture(scope="module")
def binary_directory(tmp_path_factory):
    """The bin/ of a new virtual environment. Both tests share its dependencies."""
    directory = tmp_path_factory.mktemp("environment")
    run_command(sys.executable, "-m", "venv", "--without-pip", directory, directory=directory)
    return directory / "bin"


def install_package(binary_directory, requirement, directory):
    pip = (sys.executable, "-m", "pip", "--python", binary_directory / "python")
    run_command(*pip, "uninstall", "--yes", "shardex", directory=directory)
    # As in the README, constraints.txt is not used, so pip selects the newest versions that pyproject.toml allows.
    run_command(*pip, "install", "--no-compile", requirement, directory=directory)
    # The imports compile the modules once, instead of in every node at the same time.
    program = "import shardex.gateway.service, shardex.member.service; print(shardex.__file__)"
    module_path = run_command(binary_directory / "python", "-c", program, directory=directory)
    assert Path(module_path).is_relative_to(binary_directory.parent)


def send_request(cluster, path, body=None):
    headers = {"Authorization": f"Bearer {cluster['api_key']}", "Content-Type": "application/json"}
    request = urllib.request.Request(cluster["api_urls"][0] + path, body and json.dumps(body).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return response.read()


def check_main_job(binary_directory, directory):
    assert run_command(binary_directory / "shardex", "--version", directory=directory).startswith("shardex 0.")
    cluster_path = directory / "co-op" / "cluster.json"
    command = [binary_directory / "shardex", "up", "--data-dir", "co-op", "--standin", "tiny", "--members", "4"]
    with subprocess.Popen(command, cwd=directory, env=ENVIRONMENT) as process:
        try:
            while not cluster_path.exists():
                assert process.poll() is None, "shardex up exited"
                time.sleep(0.2)
            cluster = json.loads(cluster_path.read_text())
            body = {"model": "standin-0", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 8}
            completion = json.loads(send_request(cluster, "/v1/chat/completions", body | {"ignore_eos": True}))
            assert completion["usage"]["completion_tokens"] == 8
            request = json.loads(send_request(cluster, f"/v1/requests/{completion['id']}"))
            assert [job["state"] for job in request["jobs"]] == ["pending"] * 4
            assert b"<title>" in send_request(cluster, "/")
        finally:
            process.terminate()
    assert process.returncode == 0


def test_wheel_runs_the_main_job(binary_directory, tmp_path):
    run_command(sys.executable, "-m", "pip", "wheel", "--no-deps", CHECKOUT, directory=tmp_path)
    (wheel_path,) = tmp_path.glob("shardex-*.whl")
    install_package(binary_directory, wheel_path, tmp_path)
    check_main_job(binary_directory, tmp_path)


@pytest.mark.skipif(not (CHECKOUT / ".git").exists(), reason="the source is not a git checkout")
def test_install_from_git_url_runs_the_main_job(binary_directory, tmp_path):
    install_package(binary_directory, f"git+{CHECKOUT.as_uri()}", tmp_path)
    check_main_job(binary_directory, tmp_path)
