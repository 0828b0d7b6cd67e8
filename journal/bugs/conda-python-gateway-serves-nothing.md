# With conda-forge's Python, a gateway reset every connection

**Found by** a model-run check of a history under faults. `up` never became ready.

**Cause.** That build has no `socket.TCP_NOTSENT_LOWAT`.

**Fix.** The gateway uses Linux's value if the name is missing. Of all the names that the source takes from `os`, `socket` and their like,
conda-forge's 3.11 and 3.13 lack only one more, `os.pidfd_open`; the fault runner now makes that system call itself.

**Cost.** None.

**Test.** `test_api_answers_on_a_python_without_the_name_of_its_socket_option` in `tests/api/test_connections.py`. The script passes with
that Python.
