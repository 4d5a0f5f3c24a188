#!/usr/bin/env python3
"""A kernel tries out taking its initializer back, and the initializer's thread sees that. CONTROL=1: the function starts it."""
from lib import run

run('''
    import solver
    def shot(chunk):
        if CONTROL: solver.prepare()
        time.sleep(0.5)
        return [solver.HAS_ENDED]
    with lab(): compare("whether the reader has ended", shot, "initializer", None if CONTROL else solver.prepare)
''', {"solver.py": '''
    import threading, time, numpy
    MODEL = numpy.zeros(20_000_000)
    IS_RUNNING = HAS_ENDED = False
    def read_ahead():
        global HAS_ENDED
        while IS_RUNNING: time.sleep(0.001)
        HAS_ENDED = True
    def prepare():
        global IS_RUNNING
        IS_RUNNING = True
        threading.Thread(target=read_ahead, daemon=True).start()
'''})
