# For the parts that use the Python package. $WHEEL may name one that is already built.
if [ ! -d "$records/venv" ]; then
    python3 -m venv "$records/venv"
    "$records/venv/bin/pip" install --quiet --disable-pip-version-check "${WHEEL:-$here/../../crates/api/python}"
fi
