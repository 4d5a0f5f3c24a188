#!/usr/bin/env python3
"""Filters the SEG-Y shots on standard input: takes each trace's mean out, and numbers its midpoint."""

import struct
import sys

BIN_M = 10
CDP, SOURCE_X, RECEIVER_X, SAMPLES = 20, 72, 80, 3220

shots, output = sys.stdin.buffer, sys.stdout.buffer
file_header = shots.read(3600)
output.write(file_header)
(count,) = struct.unpack_from(">H", file_header, SAMPLES)
floats = struct.Struct(f">{count}f")

while header := bytearray(shots.read(240)):
    samples = floats.unpack(shots.read(floats.size))
    (source_m,) = struct.unpack_from(">i", header, SOURCE_X)
    (receiver_m,) = struct.unpack_from(">i", header, RECEIVER_X)
    struct.pack_into(">i", header, CDP, (source_m + receiver_m) // (2 * BIN_M))
    mean = sum(samples) / count
    output.write(header + floats.pack(*(sample - mean for sample in samples)))
