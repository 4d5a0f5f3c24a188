# A variable was missed in a copy of the environment

**Found by** an independent test of the clients.

**Seen.** 2 for 8.

**Cause.** A listing was checked only for variables that the program had set.

**Fix.** A listing by the user's code has a stand-in for each inherited variable that the node lacks and that the code names, whole or by a prefix. It refuses when it is used, but `subprocess` and `os.environ` pass over it. Stand-ins for all variables were tried, and refused code that only saves its environment.

**Test.** `test_a_program` with "a variable in a copy" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
