# Bugs

One file for each bug that has been fixed: who found it, how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
A file is named after the script that first showed the bug. A name that ends in `.partly.md` is of a bug that is only partly fixed.
