PYTHON ?= python3
BIN := .venv/bin
# Modules are compiled at their first import; most of torch and transformers never are.
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --no-compile --constraint constraints.txt
# Extra pytest arguments, for example: make test PYTEST_ARGS="tests/store -k backup"
PYTEST_ARGS ?=
# Extra arguments of `shardex faults run`, for example: make soak SOAK_ARGS="--seed 7"
SOAK_ARGS ?=
# One test process per usable core, and at most 8. With less than a core, a fault test's co-op refuses most of its load.
WORKER_COUNT ?= $(shell count=$$(nproc 2>/dev/null || echo 2); echo $$((count < 8 ? count : 8)))

# Otherwise each of the tests' thousands of processes would compile its modules again.
unexport PYTHONDONTWRITEBYTECODE
# The reference model's matrices are small; more BLAS threads only spin against the nodes under test.
test soak week: export OPENBLAS_NUM_THREADS := 1

.PHONY: demo test lint format soak week etcd pin clean

demo: .venv/runtime.stamp
	$(BIN)/shardex demo

# Without etcd, the tests that need it are skipped.
test: .venv/dev.stamp
	-tools/install-etcd
	$(BIN)/pytest -ra --numprocesses $(WORKER_COUNT) --dist loadfile --no-loadscope-reorder $(PYTEST_ARGS)

lint: .venv/dev.stamp
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/dev.stamp
	$(BIN)/ruff format .
	$(BIN)/ruff check --fix .

soak: .venv/runtime.stamp etcd
	$(BIN)/shardex faults run --output-dir build/soak-$$(date +%Y%m%d-%H%M%S) --fault-count 200 $(SOAK_ARGS)

# Seven outages for each of 36 members, and 92 slowdowns.
week: .venv/runtime.stamp etcd
	$(BIN)/shardex faults run --output-dir build/week-$$(date +%Y%m%d-%H%M%S) --members 36 --fault-count 276 \
		--concurrency 5 --rate 40 --role member \
		$(addprefix --kind=,pause kill power-cut shared-outage slow-cpu slow-uplink) $(or $(SOAK_ARGS),--honest)

etcd:
	tools/install-etcd

# Pins the newest versions that pyproject.toml allows.
pin:
	$(PYTHON) -m venv --clear build/pin
	build/pin/bin/python -m pip install --quiet '.[dev]'
	tools/print-constraints build/pin/bin/python > constraints.txt

clean:
	rm -rf .venv .tools build dist

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "error: Python 3.11 or later is required")'
	$(PYTHON) -m venv .venv

.venv/runtime.stamp: pyproject.toml constraints.txt | $(BIN)/python
	@echo "Installing shardex into .venv"
	@$(INSTALL) --editable .
	@touch $@

.venv/dev.stamp: pyproject.toml constraints.txt | $(BIN)/python
	@echo "Installing shardex and its development tools into .venv"
	@$(INSTALL) --editable '.[dev]'
	@touch $@ .venv/runtime.stamp
