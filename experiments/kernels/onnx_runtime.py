"""The second half of a `tiny` layer as one call into ONNX Runtime, against NumPy; see journal/model-kernels.md.

24 processes take turns on one core, as in benchmarks/cold_steps.py. Prints the median microseconds of each variant.
"""

import functools
import os
import statistics
import time

import numpy as np
import onnxruntime
from onnx import TensorProto, helper, numpy_helper

HIDDEN_SIZE, INTERMEDIATE_SIZE, PROCESS_COUNT = 128, 352, 24


def create_session(output, gate_up, down):
    nodes = [
        helper.make_node("MatMul", ["context", "output"], ["update"]),
        helper.make_node("Add", ["state", "update"], ["middle"]),
        helper.make_node("SimplifiedLayerNormalization", ["middle", "gains"], ["normalized"]),
        helper.make_node("MatMul", ["normalized", "gate_up"], ["both"]),
        helper.make_node("Split", ["both"], ["gate", "up"], axis=1),
        helper.make_node("QuickGelu", ["gate"], ["silu"], domain="com.microsoft", alpha=1.0),
        helper.make_node("Mul", ["silu", "up"], ["activation"]),
        helper.make_node("MatMul", ["activation", "down"], ["second_update"]),
        helper.make_node("Add", ["middle", "second_update"], ["result"]),
    ]
    *inputs, result = (
        helper.make_tensor_value_info(name, TensorProto.FLOAT, ["row", HIDDEN_SIZE])
        for name in ("state", "context", "result")
    )
    weights = {"output": output, "gate_up": gate_up, "down": down, "gains": np.ones(HIDDEN_SIZE, np.float32)}
    constants = [numpy_helper.from_array(array, name) for name, array in weights.items()]
    opsets = [helper.make_opsetid("", 17), helper.make_opsetid("com.microsoft", 1)]
    graph = helper.make_graph(nodes, "layer", inputs, [result], constants)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model = helper.make_model(graph, opset_imports=opsets, ir_version=9)
    return onnxruntime.InferenceSession(model.SerializeToString(), options)


def compute_with_numpy(state, context, output, gate_up, down):
    state = state + context @ output
    both = state / np.sqrt(np.vecdot(state, state)[:, None] / state.shape[1] + 1e-5) @ gate_up
    gate, up = both[:, :INTERMEDIATE_SIZE], both[:, INTERMEDIATE_SIZE:]
    return state + (gate / (1 + np.exp(gate)) * up) @ down


def main():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    pipes = [os.pipe() for _ in range(PROCESS_COUNT)]
    os.write(pipes[-1][1], b"x")
    index = next((index for index in range(1, PROCESS_COUNT) if not os.fork()), 0)
    shapes = [(HIDDEN_SIZE, HIDDEN_SIZE), (HIDDEN_SIZE, 2 * INTERMEDIATE_SIZE), (INTERMEDIATE_SIZE, HIDDEN_SIZE)]
    weights = [np.full(shape, 0.01, np.float32) for shape in shapes]
    session = create_session(*weights)
    for row_count in (1, 4, 54):
        rows = np.ones((row_count, HIDDEN_SIZE), np.float32)
        variants = {
            "numpy": functools.partial(compute_with_numpy, rows, rows, *weights),
            "onnxruntime": functools.partial(session.run, ["result"], {"state": rows, "context": rows}),
        }
        for name, compute in variants.items():
            durations_s = []
            for _ in range(100):
                os.read(pipes[index - 1][0], 1)
                start_s = time.perf_counter()
                compute()
                durations_s.append(time.perf_counter() - start_s)
                os.write(pipes[index][1], b"x")
            if index == 0:
                print(row_count, name, round(1e6 * statistics.median(durations_s)), flush=True)
    os._exit(0)  # ONNX Runtime's exit handlers hang in a forked process.


if __name__ == "__main__":
    main()
