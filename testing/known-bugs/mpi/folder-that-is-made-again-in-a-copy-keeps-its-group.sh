#!/bin/bash
# `results` belongs to a project's group, and has a default access list. With umask 027 a rank moves it aside under --no-shared-folder,
# and makes a new one. That is the user's own on one machine. Here the project's group may read it, and write its files. CONTROL=1: the new folder has another name.
. "$(dirname "$0")/lib/lab.sh"
mkdir -p {own,jobs}/results; chgrp 4242 */results; chmod 2775 */results
python3 -c "
import os, struct
rules = struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *it) for it in [(1, 7, -1), (4, 7, -1), (32, 5, -1)])
for folder in 'own', 'jobs': os.setxattr(folder + '/results', 'system.posix_acl_default', rules)" || setup_failed 'no access lists'
is_control && new=fresh || new=results
make="mv results earlier; mkdir $new; echo secret >$new/table"
user "umask 027; (cd own; $make); cd jobs; gridspan mpirun --mpi mpich --no-shared-folder -n 1 sh -c '$make'" >&2 || setup_failed 'the job'
modes() { (cd "$1"; stat -c '%n %a %g' $new $new/table | xargs); }
[ "$(modes jobs)" = "$(modes own)" ] && holds
defect "by the job: $(modes jobs); on one machine: $(modes own)"
