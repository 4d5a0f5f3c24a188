# For the parts in which a disk, a mount, a cable or a processor is slow or hung, and its daemons live on.
# A majority is always well and every input is in reach, so no job may be refused.
. "$here/lab.sh"
up "$here/three-sites.toml" --sick-disks
MUST_SUCCEED=1 load north run broadcast cropped again
MUST_SUCCEED=1 load south run tiled named
MUST_SUCCEED=1 load west run alive equipped

sickness() { at west gridspan doctor | grep -i -E "(slow|hung|hangs|starved|sick|cannot reach).*"; }
is_named() { sickness | grep "$1"; }
is_well() { ! sickness; }
# Its input is in the folder that all of the site's hosts share.
works() { at "$1" timeout 60 sh -c "seq 1000 >numbers && gridspan run --input numbers --split bytes:100 --reduce concat --output copy -- cat && cmp numbers copy"; }

# sick WHAT SITE PART [KEY = VALUE]
sick() {
    local what="the $3 of $2's $1${4+, with $4}"
    announce "$what"
    event "do = 'sick', what = '$1', site = '$2', part = '$3'${4+, $4}"
    # A disk is slow only if its device has no other work, which it has here.
    if [[ $what == *disk*"mbit = "[1-9]* ]]; then sleep 5; else gives 0 "$what, is named" within 30 is_named "$2"; fi
    gives 0 "and that site's users get their jobs done" works "$2"
    gridspan lab event "{ do = 'heal' }" >/dev/null
    gives 0 "and it is cleared once it is well" within 30 is_well
}
