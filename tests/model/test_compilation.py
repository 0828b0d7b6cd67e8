"""An unusable compilation cache costs time, but never prevents a node from starting."""

import numba
import pytest

from shardex.model.kernels.compilation import compile_entry_point


def increment_value(value):
    return value + 1


def call_compiled_function():
    return compile_entry_point(increment_value, (numba.int64,), is_gil_released=False)(1)


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
def test_truncated_cache_file_is_replaced(tmp_path, monkeypatch, caplog, suffix):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    assert call_compiled_function() == 2
    (path,) = tmp_path.rglob(f"*.{suffix}")
    path.write_bytes(b"")
    assert [call_compiled_function() for _ in range(3)] == [2, 2, 2]
    assert caplog.text.count("without the cache") == 1


def test_function_without_a_cache_directory_is_compiled(caplog):
    function = eval("lambda value: value + 1")  # Numba finds no directory for a function without a file.
    assert compile_entry_point(function, (numba.int64,), is_gil_released=False)(1) == 2
    assert "without the cache" in caplog.text
