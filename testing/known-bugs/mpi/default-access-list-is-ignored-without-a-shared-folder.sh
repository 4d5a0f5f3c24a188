#!/bin/bash
# The folder's default list lets the group write. Under --no-shared-folder a rank makes a file and a folder, and never calls chmod.
# CONTROL=1: with the shared folder.
. "$(dirname "$0")/lib/lab.sh"
mkdir own jobs
python3 -c "
import os, struct
rules = struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *it) for it in [(1, 7, -1), (4, 7, -1), (32, 5, -1)])
for folder in 'own', 'jobs': os.setxattr(folder, 'system.posix_acl_default', rules)" || setup_failed "no access lists"
is_control || option=--no-shared-folder
make='mkdir step; echo 1 >table'
user "umask 022; cd own; $make; cd ../jobs; gridspan mpirun --mpi mpich -n 1 ${option:-} sh -c '$make'" || setup_failed job
[ "$(stat -c %a own/*)" = "$(stat -c %a jobs/*)" ] && holds
defect "the modes are $(stat -c %a jobs/* | xargs), and on one machine $(stat -c %a own/* | xargs)"
