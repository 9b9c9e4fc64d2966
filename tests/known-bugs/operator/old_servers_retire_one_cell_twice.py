#!/usr/bin/python3
"""On a server of 5645dc8, two retirements of one cell into different successors both succeed, with this release's command too.

The trial and the cause are those of `two_retirements_of_one_cell_succeed`. The lock that ends it is in the server.

Control: the server is of this release.
"""

import os
import runpy

import lib

serve, programs = lib.serve, lib.BIN


def serve_previous(*words):
    lib.BIN = os.environ["PREVIOUS"]
    server, lib.BIN = serve(*words), programs
    return server


lib.serve, lib.CONTROL = serve if lib.CONTROL else serve_previous, False
runpy.run_module("two_retirements_of_one_cell_succeed")
