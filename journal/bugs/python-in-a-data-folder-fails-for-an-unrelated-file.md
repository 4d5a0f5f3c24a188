# Python's search for modules failed a job

**Found by** the review of the tracing of reads.

**Seen** `python -c` ran in a folder of data, where one site also had a README. The job failed, saying that the folder differs.

**Cause** Python lists its working folder to look for modules, and that was taken for a use of the data.

**Fix** That listing is told by how Python makes it (`sandbox/imports.rs`), and counts like that of a folder of software. A program's own listing still counts as data.

**Test** `jobs/reads.rs`, `the_names_in_a_folder_of_data_count_only_if_python_lists_them_for_more_than_its_modules`.

**Cost** A program's own listing is mistaken for the search if it comes straight after a `stat` of its working folder, and that has changed since the last import.
