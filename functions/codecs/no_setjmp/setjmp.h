// WebAssembly has no setjmp. The codecs that include this jump only after a fatal error, which ends the function anyway.
#pragma once

typedef int jmp_buf[1];

#define setjmp(target) ((void)(target), 0)
#define longjmp(target, value) __builtin_trap()
