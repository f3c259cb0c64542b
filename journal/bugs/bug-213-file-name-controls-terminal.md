# A file name controls the operator's terminal

**Found by** the tester of the guards, a model. U+009B reached the terminal, and a newline forged a line of `fleet list-watched`.

**Cause.** Only ASCII controls were masked, and the satellite joined raw names into lines.

**Fix.** The C1 controls are masked too, also in faults and in the messages of `send`. The satellite replaces newlines before it joins the entries.

**Cost.** None.

**Test.** `tests/system/test_terminal_output.py`.
