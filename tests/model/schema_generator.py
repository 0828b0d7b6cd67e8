"""Random JSON schemas, with the numbers, escapes and patterns that a grammar is most likely to get wrong."""

SPECIAL_TEXT = "<|im_end|>"
NUMBERS = [0, 1, -1, 7, 100, -250, 0.1, -0.5, 2.5, 1e-7, 1e-30, 1 / 3, 0.1 + 0.2, 1e15, 1e18, 1e30, -1e30, -0.0]
NUMBERS += [2**53 - 1, 2**53, 2**53 + 1, -(2**53) - 1, 1234567890123456789, 2**63 - 1, 2**64 - 1, 10**30]
STRINGS = ["", "a", "b", "name", 'a"b', "a\\b", "\n", "\x01", "\x7f", "e\u0301", "世🙂", " a", SPECIAL_TEXT, "a/b~"]
CLASS_ITEMS = ["a", "a-c", '"', r"\\", "/", r"\n", r"\d", r"\D", r"\w", r"\W", r"\s", r"\S", r"\x00-\x1f", "é", r"\]"]
ATOMS = ["a", "b", ".", '"', r"\\", r"\.", r"\d", r"\D", r"\w", r"\W", r"\s", r"\S", r"\x00", r"\t", r"<\|im_end\|>"]


def create_pattern(rng):
    def create_atom():
        if rng.random() < 0.2:
            return f"(?:{create_atom()}|{create_atom()})"
        if rng.random() < 0.5:
            return rng.choice(ATOMS)
        return f"[{rng.choice(['', '^'])}{''.join(rng.sample(CLASS_ITEMS, rng.randint(1, 3)))}]"

    terms = [create_atom() + rng.choice(["", "", "?", "+", "{2}", "{1,4}"]) for _ in range(rng.randint(1, 3))]
    return rng.choice(["^", "^", "^", ""]) + "".join(terms) + rng.choice(["$", "$", "$", ""])


def create_literal(rng):
    value = rng.choice(rng.choice([NUMBERS, STRINGS, [None, True]]))
    return rng.choice([value, value, value, [value], {rng.choice(STRINGS): value}])


def create_schema(rng, depth=2):
    """`#/$defs/shared` must be defined by the caller."""

    def create_child():
        return create_schema(rng, depth - 1)

    def create_children():
        return [create_child() for _ in range(rng.randint(1, 3))]

    if depth and rng.random() < 0.2:  # Keywords of two kinds, in any order.
        items = [*create_child().items(), *create_schema(rng, depth).items()]
        return dict(rng.sample(items, len(items)))
    bounds = ("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum")
    number_keywords = {name: lambda: rng.choice(NUMBERS) for name in bounds}
    number_keywords["multipleOf"] = lambda: rng.choice([2, 3, 0.5, 0.01, 0.07, 1e-8, 1000, 9973, 86400, 99999989])
    keywords = {
        "integer": number_keywords,
        "number": number_keywords,
        "string": {
            "pattern": lambda: create_pattern(rng),
            "minLength": lambda: rng.randint(0, 3),
            "maxLength": lambda: rng.randint(2, 8),
        },
        "array": {
            "items": create_child,
            "prefixItems": create_children,
            "additionalItems": create_child,
            "minItems": lambda: rng.randint(0, 2),
            "maxItems": lambda: rng.randint(1, 3),
        },
        "object": {
            "properties": lambda: {rng.choice(STRINGS): child for child in create_children()},
            "required": lambda: rng.sample(STRINGS, 1),
            "additionalProperties": lambda: rng.choice([False, create_child()]),
            "patternProperties": lambda: {rng.choice(["^a", "^[ab]$", '^[^"]$', r"^[^\\]{2}$"]): create_child()},
            "minProperties": lambda: rng.randint(0, 2),
            "maxProperties": lambda: rng.randint(1, 3),
        },
    }
    kinds = ["integer", "number", "string", "string", "enum", "const"]
    kind = rng.choice(kinds + (["array", "object", "object", "anyOf", "allOf", "oneOf", "$ref"] * 2 if depth else []))
    match kind:
        case "enum":
            return {"enum": [create_literal(rng) for _ in range(rng.randint(1, 3))]}
        case "const":
            return {"const": create_literal(rng)}
        case "$ref":
            return {"$ref": "#/$defs/shared"}
        case "anyOf" | "allOf" | "oneOf":
            return {kind: create_children()}
    names = rng.sample(list(keywords[kind]), rng.randint(1, 3))
    return {"type": kind} | {name: keywords[kind][name]() for name in names}
