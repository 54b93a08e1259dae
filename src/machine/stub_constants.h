// The parts of abi.h that the assembler needs. registers.cc checks each one.
#pragma once

// NOLINTBEGIN(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
#define STUB_BYTES 128
#define STUB_COUNT 15
#define REGISTER_HEAP_LIMIT 0x00
#define REGISTER_BLACKHOLE 0x08
#define REGISTER_WRITTEN 0x20
#define REGISTER_UPDATABLE 0x38
#define REGISTER_NURSERIES 0x40
#define REGISTER_PAGE_OWNERS 0x48
#define REGISTER_TASK_STACK 0x50
#define REGISTER_SYSTEM_STACK 0x58
#define REGISTER_HANDLERS 0x60
#define REGISTER_BARRIER 0x68
#define REGISTER_NEXT_CODE 0x70
#define REGISTER_NURSERY_LIMIT 0x78
#define REGISTER_INTERCEPTED 0x898
#define REGISTER_OWN_PAGES 0x8b0
#define REGISTER_DEFERRED_HEADER 0x8b8
#define REGISTER_DEFERRED 0x8c0
#define YOUNG_SHIFT 35
#define NURSERY_PAGE_SHIFT 21
#define NURSERY_PAGES 2048
#define KIND_SELECTOR 6
#define HEADER_INDIRECTION 0x0700010010001100
#define UNIT 0x0f
#define CALL_YIELD 257
#define CALL_BLOCKED 258
#define CALL_UPDATE 259
#define CALL_FINISHED 260
#define CALL_CLAIM 261
// NOLINTEND(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
