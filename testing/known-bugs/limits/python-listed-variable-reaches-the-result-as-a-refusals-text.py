#!/usr/bin/env python3
"""The function writes the variables that begin with SURVEY_ as JSON, which the program has inherited. CONTROL=1: it formats them itself."""
from lib import *
def case():
    python_job(f'''
        import json
        def shot(chunk):
            settings = {{name: value for name, value in os.environ.items() if name.startswith("SURVEY_")}}
            return [len({"repr" if CONTROL else "json.dumps"}(settings))]
    ''', env={"SURVEY_GAIN": "2"}, refusal="SURVEY_GAIN")
main(case)
