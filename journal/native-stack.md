# The native stack
