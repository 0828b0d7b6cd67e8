# Sixteen streams on one machine

With four members on the same 6 cores, the worst gap to llama.cpp RPC was SmolLM2-1.7B in bfloat16 on 16 streams: 50 against 134
tokens/s in a first, short run. Members divide the streams into four batches so that separate machines work at once. On one machine
that reads the weights four times per round, over one memory bus. The host's other 26 cores were busy throughout.
