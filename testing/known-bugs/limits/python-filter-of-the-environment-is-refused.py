#!/usr/bin/env python3
"""The function starts a program with the environment less its exported shell functions. The user's shell has variables that a node lacks.
CONTROL=1: it tells those by their names."""
from lib import *
def case():
    try: python_job(f'''
        def shot(chunk):
            clean = {{name: value for name, value in os.environ.items() if not {"name" if CONTROL else "value"}.startswith(("()", "BASH_FUNC"))}}
            return [int(subprocess.check_output(["echo", "1"], env=clean))]
    ''', env={"EDITOR": "vi"}, refusal="no refusal is right")
    except RuntimeError as error: need("is not sent" in str(error), error); defect(f"a sound job is refused: {error}")
main(case)
