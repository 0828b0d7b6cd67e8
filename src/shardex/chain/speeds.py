"""The slowest member and link for which timeouts allow."""

MIN_MULTIPLICATIONS_PER_S = 5e8
MIN_BYTES_PER_S = 1e6
