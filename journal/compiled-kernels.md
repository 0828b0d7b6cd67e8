# Compiled kernels

NumPy needed float32 copies of all weights and dozens of calls per step. A pass is now one Numba call over a table of
operations, on weights in their stored format. This replaces the design of model-kernels.md.

- Threads claim tasks from one counter. The prototype's barriers turned 32 ms into 116 ms on shared cores.
- A cold import and compilation took 6.6 s. A file lock makes simultaneous processes compile once.
- A token comes from float32 logits if their worst-case error cannot change it, and otherwise from float64 logits.
- The first rewrite of the reference omitted the attention scale. The comparison on random shapes found it.
