#!/bin/bash
# Over 1.1 copies of a survey cross a thin link.
exec "$(dirname "$0")/now-and-then" site gateways::a_chunk_that_the_slots_catch_up_with_crosses_a_thin_link_once 'copies crossed'
