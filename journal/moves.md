# Moving rows
