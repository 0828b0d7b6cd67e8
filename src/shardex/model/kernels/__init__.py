"""Compiled float32 kernels. Only `launch.py` is used from outside, and importing it does not import Numba."""
