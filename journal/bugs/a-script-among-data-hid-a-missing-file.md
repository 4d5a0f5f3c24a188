# A script among data hid a missing file from Python

**Seen.** A kernel counted `glob.glob("*.well")`. One site lacked a well, and the job exited with 0 and mixed counts, because the folder also held `plot.py`.

**Cause.** Every listing that Python made of a folder with a module in it was taken for its search for modules, whose other names are not compared.

**Fix.** What a folder holds no longer decides that. Python searches a folder once, after three looks at it, and again only once it has been written. Any other listing is data.
So is one that looked like a search, unless a module from that folder was used or it is the working folder under `-c` or `-m`. Within an installation the old rule stays, since packages list those folders for their versions.

**Test.** `jobs/reads.rs`, `the_names_that_python_lists_for_itself_are_data_even_beside_modules`.

**Cost.** `importlib.metadata` lists the script's folder again, and an entry of `PYTHONPATH` may go unused. Such a folder must now have the same names at every site, and keep them under the job.
