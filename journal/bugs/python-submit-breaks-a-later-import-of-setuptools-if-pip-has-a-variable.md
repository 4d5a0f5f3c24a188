# A job broke a later import of setuptools

**Found by** an independent test of the fixes.

**Seen.** With any `PIP_` variable exported, `import setuptools` failed in the user's program after its first job.

**Cause.** The client asked every finder whether `pip` is a package, at which setuptools' own switches itself off.

**Fix.** Only the finder of `sys.path` is asked.

**Test.** No test of the project. The script showed it before the fix, and held after it.

**Cost.** A package that only another finder knows, and that is not imported yet, does not have its variables checked.
