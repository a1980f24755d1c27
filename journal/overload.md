# Overload
