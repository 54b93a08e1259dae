// The routines that generated code calls at fixed addresses, in the order of abi::Stub, and the way into a task.
// registers.cc checks the constants below against abi.h, and copies the stubs into place.
//
// ghccc passes r13 (hp), rbp, r12, rbx and r14, and returns rax (hp), rdx and rcx.
#include "machine/stub_constants.h"

        .intel_syntax noprefix
        .section .rodata
        .balign STUB_BYTES
        .globl lazuli_stubs, lazuli_stubs_end
lazuli_stubs:

// Runtime (hp, call, a, b). The call's handler runs on the system stack; a null hp from it ends the run.
.Lruntime:
        mov qword ptr gs:[REGISTER_TASK_STACK], rsp
        mov rsp, qword ptr gs:[REGISTER_SYSTEM_STACK]
        mov rdi, r13
        mov rsi, rbp
        mov rdx, r12
        mov rcx, rbx
        mov r8, qword ptr gs:[REGISTER_NURSERY_LIMIT]
        mov rax, qword ptr gs:[REGISTER_HANDLERS]
        call [rax + 8 * rbp]
        test rax, rax
        jz 1f
        mov rsp, qword ptr gs:[REGISTER_TASK_STACK]
        ret
1:      add rsp, 8
        pop r15
        pop r14
        pop r13
        pop r12
        pop rbx
        pop rbp
        ret

// Update (hp, thunk, value), for a thunk that is far, watched or sampled.
        .balign STUB_BYTES
        mov rax, [rbp]
        cmp rax, qword ptr gs:[REGISTER_UPDATABLE]
        jne .Lupdate_slowly
        cmp r13, qword ptr gs:[REGISTER_HEAP_LIMIT]
        ja .Lupdate_slowly
        mov [rbp + 8], r12
        cmp qword ptr gs:[REGISTER_DEFERRED_HEADER], 0
        jne .Ldefer
        movabs rax, HEADER_INDIRECTION
        mov [rbp], rax
        mov rax, r12
        xor rax, r13
        shr rax, YOUNG_SHIFT
        jnz 2f
        add rbp, 8
        mov rax, qword ptr gs:[REGISTER_WRITTEN]
        mov [r13], rax
        mov [r13 + 8], rbp
        mov qword ptr gs:[REGISTER_WRITTEN], r13
        lea rax, [r13 + 16]
        mov rdx, r12
        ret
2:      mov rax, r13
        mov rdx, r12
        ret

// Indirection (hp, object)
        .balign STUB_BYTES
        mov rax, r13
        mov rdx, [rbp + 8]
        ret

// Alias (hp, object)
        .balign STUB_BYTES
        mov rbp, [rbp + 8]
        jmp .Lforce

// Blocked (hp, object): a blackhole, a Remote or a Failure. The task resumes at Force. A joint enters one byte on.
        .balign STUB_BYTES
.Lblocked:
        nop
        mov r12, rbp
        mov ebp, CALL_BLOCKED
        jmp .Lruntime

// Force (hp, any value)
        .balign STUB_BYTES
.Lforce:
        test bpl, 7
        jnz .Lreturn
        mov eax, [rbp]
        jmp rax

// Return (hp, word)
        .balign STUB_BYTES
.Lreturn:
        mov rax, r13
        mov rdx, rbp
        ret

// Barrier: a return address that stands for the last one in the stack's list.
        .balign STUB_BYTES
        mov r8, qword ptr gs:[REGISTER_BARRIER]
        sub r8, 16
        mov qword ptr gs:[REGISTER_BARRIER], r8
        jmp [r8]

// Finished: the return address at the bottom of every stack.
        .balign STUB_BYTES
.Lfinished:
        mov r13, rax
        mov r12, rdx
        mov ebp, CALL_FINISHED
        call .Lruntime
        // It returns only with the task's next goal.
        mov r13, rax
        mov rbp, rdx
        lea rax, [rip + .Lfinished]
        push rax
        jmp .Lforce

// Yield (hp)
        .balign STUB_BYTES
        mov ebp, UNIT
        jmp .Lyield

// YieldAndReturn (hp, any value)
        .balign STUB_BYTES
.Lyield:
        mov r12, rbp
        mov ebp, CALL_YIELD
        jmp .Lruntime

// TryClaim (rdi: what was a thunk) gives 1 in al if it has won it. It changes only rax and r11.
        .balign STUB_BYTES
        mov rax, rdi
        sub rax, qword ptr gs:[REGISTER_NURSERIES]
        shr rax, NURSERY_PAGE_SHIFT
        xor r11d, r11d
        cmp rax, NURSERY_PAGES
        jae 1f
        mov r11, qword ptr gs:[REGISTER_PAGE_OWNERS]
        movzx r11d, word ptr [r11 + 2 * rax]
1:      mov rax, [rdi]
        .irp offset, 0, 4, 8, 12
        cmp eax, dword ptr gs:[REGISTER_INTERCEPTED + \offset]
        je 2f
        .endr
        cmp r11d, dword ptr gs:[REGISTER_OWN_PAGES]
        jne .Lclaim_shared
        mov r11, qword ptr gs:[REGISTER_UPDATABLE]
        mov [rdi], r11
        mov al, 1
        ret
2:      xor eax, eax
        ret

// Claim (hp, what was a thunk): another has won it, or it is private to another, or is sampled or intercepted.
        .balign STUB_BYTES
        mov r12, rbp
        mov ebp, CALL_CLAIM
        jmp .Lruntime

// Continue: a return address that the runtime pushes, to pass its result to Registers::next_code.
        .balign STUB_BYTES
        mov r13, rax
        mov rbp, rdx
        jmp qword ptr gs:[REGISTER_NEXT_CODE]

// Deferred (hp, object): a blackhole that has its value, which only its own task may read. See Note [Edens].
        .balign STUB_BYTES
        mov eax, [rbp + 4]
        cmp eax, dword ptr gs:[REGISTER_BLACKHOLE + 4]
        jne .Lblocked
        mov rax, r13
        mov rdx, [rbp + 8]
        ret

// The rest of Update.
        .org lazuli_stubs + STUB_COUNT * STUB_BYTES  // This fails if any stub has grown too long.
.Lupdate_slowly:
        mov rbx, r12
        mov r12, rbp
        mov ebp, CALL_UPDATE
        jmp .Lruntime

// The same in an eden. An immediate leads nowhere, so it need not wait.
.Ldefer:
        mov rdx, r12
        not r12
        test r12b, 7
        jnz 1f
        movabs rax, HEADER_INDIRECTION
        mov [rbp], rax
        mov rax, r13
        ret
1:      mov rax, qword ptr gs:[REGISTER_DEFERRED_HEADER]
        mov [rbp], rax
        add rbp, 8
        mov rax, qword ptr gs:[REGISTER_DEFERRED]
        mov [r13], rax
        mov [r13 + 8], rbp
        mov qword ptr gs:[REGISTER_DEFERRED], r13
        lea rax, [r13 + 16]
        ret

// The rest of TryClaim (rax: the header, r11: the page's owner).
.Lclaim_shared:
        test r11d, r11d
        jnz 1f
        movabs r11, (KIND_SELECTOR + 1) << 56
        cmp rax, r11
        jae 1f
        mov r11, qword ptr gs:[REGISTER_UPDATABLE]
        test r11, r11
        jz 1f
        lock cmpxchg [rdi], r11
        sete al
        ret
1:      xor eax, eax
        ret
lazuli_stubs_end:

// void lazuli_enter(uint64_t* stack, uint64_t* hp, uint64_t value, uint64_t stub)
        .text
        .globl lazuli_enter
        .type lazuli_enter, @function
lazuli_enter:
        push rbp
        push rbx
        push r12
        push r13
        push r14
        push r15
        sub rsp, 8
        mov qword ptr gs:[REGISTER_SYSTEM_STACK], rsp
        mov rsp, rdi
        mov r13, rsi
        mov rbp, rdx
        jmp rcx
        .size lazuli_enter, . - lazuli_enter

        .section .note.GNU-stack, "", @progbits
