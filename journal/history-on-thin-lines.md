# History on thin lines
