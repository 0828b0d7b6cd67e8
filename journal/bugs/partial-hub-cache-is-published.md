# With the Hub down, a partial cache was published

**Found by** a model-run search of other projects' bug reports. The manifest lacked its chat template or `generation_config.json`.

**Cause.** `snapshot_download` falls back to the cache. It checks that against a cached listing, but returns it unchecked if there is none,
as after `hf_hub_download`.

**Fix.** The listing must be cached. A whole, listed cache still works offline, so `up` resumes without the Hub.

**Rejected.** A warning: the manifest would still be signed. Requiring the Hub: `up --model` could not resume offline.

**Test.** `tests/model/test_hub.py`, against a mock Hub.
