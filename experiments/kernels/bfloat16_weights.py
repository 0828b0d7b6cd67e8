"""Float32-accurate products with weights that stay bfloat16 in memory; see journal/peer-comparison.md.

Prints milliseconds per pass over the 30 layers of a SmolLM2-sized model. The variants alternate.
"""

import statistics
import time

import numkong
import numpy as np
import openvino
import openvino.opset13 as operations
from ml_dtypes import bfloat16
from openvino.op.util import Variable, VariableInfo

SHAPES = [(960, 576), (576, 576), (3072, 576), (576, 1536)] * 30
ROW_COUNTS = (1, 4, 8, 16)
SHIFT, HIGH_MASK = np.array(16, np.uint32), np.array(0xFFFF_0000, np.uint32)


def create_panels(weights):
    return np.ascontiguousarray(weights.astype(np.float32).reshape(-1, 64, weights.shape[1]).transpose(0, 2, 1))


def prepare_float32(matrices):
    panels = [create_panels(weights) for weights in matrices]
    return lambda inputs: [inputs[matrix.shape[1]] @ matrix for matrix in panels]


def prepare_widening(matrices):
    """A word holds one weight of each of two panels, which are widened into a buffer in the L2 cache."""
    panels = [np.pad(create_panels(weights), ((0, len(weights) // 64 % 2), (0, 0), (0, 0))) for weights in matrices]
    packed = [matrix[::2].view(np.uint32) >> 16 | matrix[1::2].view(np.uint32) for matrix in panels]
    buffers = {size: np.empty((2, size, 64), np.uint32) for _, size in SHAPES}

    def multiply(rows, words):
        buffer = buffers[len(words)]
        np.left_shift(words, SHIFT, buffer[0])
        np.bitwise_and(words, HIGH_MASK, buffer[1])
        return rows @ buffer.view(np.float32)

    return lambda inputs: [multiply(inputs[len(words)], words) for matrix in packed for words in matrix]


def prepare_numkong(matrices):
    """Three bfloat16 terms represent a float32 value. Two leave a relative error of 2.4e-6, above the bound."""
    packed = [numkong.dots_pack(weights, dtype=numkong.bfloat16) for weights in matrices]

    def multiply(rows, matrix):
        terms, remainder = np.empty((3, *rows.shape), bfloat16), rows
        for term in terms:
            term[...] = remainder
            remainder = remainder - term.astype(np.float32)
        products = numkong.dots_packed(terms.reshape(-1, rows.shape[1]), matrix)
        return np.asarray(products).reshape(3, len(rows), -1).sum(0)

    return lambda inputs: [multiply(inputs[size], matrix) for (_, size), matrix in zip(SHAPES, packed, strict=True)]


def compile_products(matrices):
    """OpenVINO keeps 16-bit weights only in a model that has state and attention, so this adds a dummy of each."""
    inputs = {weights.shape[1]: operations.parameter([-1, weights.shape[1]], np.float32) for weights in matrices}
    results = []
    for weights in matrices:
        tensor = openvino.Tensor(openvino.Type.bf16, weights.shape)
        tensor.data.view(np.uint16)[...] = weights.view(np.uint16)
        widened = operations.convert(openvino.op.Constant(tensor), "f32")
        widened.get_rt_info()["decompression_0"] = ""
        results.append(operations.result(operations.matmul(inputs[weights.shape[1]], widened, False, True)))
    info = VariableInfo()
    info.data_shape, info.data_type, info.variable_id = openvino.PartialShape([1, 1, 1, 16]), openvino.Type.f32, "dummy"
    variable = Variable(info)
    state = operations.read_value(operations.constant(np.ones((1, 1, 1, 16), np.float32)), variable)
    sink = operations.assign(operations.scaled_dot_product_attention(state, state, state), variable)
    settings = {"INFERENCE_PRECISION_HINT": "f32", "INFERENCE_NUM_THREADS": 1, "ENABLE_CPU_PINNING": False}
    model = openvino.Model(results, [sink], list(inputs.values()))
    request = openvino.compile_model(model, "CPU", settings).create_infer_request()
    return lambda rows: request.infer([rows[size] for size in inputs], share_inputs=True, share_outputs=True)


def prepare_openvino_calls(matrices):
    products = [compile_products([weights]) for weights in matrices]
    return lambda inputs: [multiply(inputs) for multiply in products]


def main():
    generator = np.random.default_rng(0)
    matrices = [generator.standard_normal(shape, np.float32).astype(bfloat16) for shape in SHAPES]
    variants = {
        "float32": prepare_float32(matrices),
        "widening": prepare_widening(matrices),
        "numkong": prepare_numkong(matrices),
        "openvino_per_product": prepare_openvino_calls(matrices),
        "openvino_one_graph": compile_products(matrices),
    }
    for row_count in ROW_COUNTS:
        inputs = {size: generator.standard_normal((row_count, size), np.float32) for _, size in SHAPES}
        durations_s = {name: [] for name in variants}
        for _ in range(15):
            for name, run_pass in variants.items():
                start_s = time.perf_counter()
                run_pass(inputs)
                durations_s[name].append(time.perf_counter() - start_s)
        print(row_count, {name: round(1000 * statistics.median(values)) for name, values in durations_s.items()})


if __name__ == "__main__":
    main()
