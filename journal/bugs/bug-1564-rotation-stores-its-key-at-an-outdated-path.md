# `rotate-key` locks a satellite out after an edit of its file

**Found by** the fourth tester of the operator's tools, a model. The file named another `rotated_key_file`, or another directory of the keys. The rotation succeeded and revoked the old key, with which the satellite then started.

**Cause.** The new key was stored for the running configuration, although the rotation's restart applies the file.

**Fix.** The satellite refuses a rotation while the file has another path of the rotated key or of the certificate. A restart, also that of `fleet set`, applies it first.

**Cost.** That restart.

**Test.** `test_rotation_is_refused_until_a_new_key_path_applies`.
