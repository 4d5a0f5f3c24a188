#!/usr/bin/env python3
"""A local job's argument is `vfile=FOLDER/model`, and its --output is that file. The folder's name has a space. CONTROL=1: it has none."""
from lib import *
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        model = write(Path(top, "North-Sea" if CONTROL else "North Sea", "model"), "precious\n")
        kernel = ["sh", "-c", 'rev "${0#vfile=}"', f"vfile={model}"]
        r = sp.run([G, "run", "--local", "--tasks=1", "--reduce=concat", "-o", model, "--", *kernel], cwd=top, capture_output=True, text=True, check=False)
        if model.read_text() != "precious\n": defect(f"exit {r.returncode}, and the model that the command names has been replaced")
        need("would replace it" in r.stderr, r.stderr)
main(case)
