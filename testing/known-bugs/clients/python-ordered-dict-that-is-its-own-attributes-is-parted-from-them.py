#!/usr/bin/env python3
"""After `self.__dict__ = self`, an OrderedDict's entries and attributes arrive as two. CONTROL=1: no entry is set."""
from lib import run

run('''
    import collections
    class Settings(collections.OrderedDict):
        def __init__(self, **entries):
            super().__init__(**entries)
            self.__dict__ = self
    SETTINGS = Settings(gain=1)
    def shot(chunk):
        if not CONTROL: SETTINGS.update(gain=5)
        return [SETTINGS.gain]
    with lab(): compare("the gain", shot, "SETTINGS|Settings")
''')
