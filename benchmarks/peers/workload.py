"""The sizes that every system is measured at."""

PROMPT_TOKEN_COUNT = 8
DECODE_TOKEN_COUNT = 64
STREAM_COUNT = 16
LOAD_DURATION_S = 8.0
