# `--exec` fails after ten silent minutes, and a changed file gives exit code 1

**Found by** the tester of the clients, a model.

**Cause.** The API's idle timeout applied to request bodies, and a change during the read had the code of a disk failure.

**Fix.** A chunked body on the Unix socket has no timeout, because a local client cannot vanish unnoticed. A body of known length gets time for a second read. A change is a conflict.

**Cost.** A stopped client with a chunked body keeps what it has uploaded in the spool until it exits.

**Test.** `tests/daemon/http/http_connection_test.cpp`, and `test_file_that_changes_during_the_upload_is_refused` in `tests/system/test_send_integrity.py`.
